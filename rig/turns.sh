#!/bin/bash
# One full run, in which variants of the client take turns. See Knob.java.
O=${O:-/tmp/o}; mkdir -p $O; rm -f $O/knob; V=(0 1 7 15 15 7 1 0); N=${N:-20}
bin/rangefence bench app-server --against memcached --tls --openssl ${SSL:-/tmp/ssl} --quick --turns $N --turn 2s --seed 2 --jvm client=-Dknob=$O/knob "$@" >$O/out 2>$O/err &
b=$!
await() { until [ "$(grep -c "$1" $O/err)" -ge $2 ]; do kill -0 $b || return; sleep 0.1; done; }
await 'rangefence, warm-up' 9
for ((t = 0; t < N; t++)); do echo ${V[t % 8]} >$O/knob; await 'rangefence, spell' $((t + 1)); done
echo 1 >$O/knob; df -h /tmp >$O/room; free -g >>$O/room
wait
{ tr -s ' ' <$O/out; cat $O/room; grep -v ' 0 stale, 0 errors' $O/err | tail -n 12
grep -E 'steady|burst|spell' $O/err | sed -E 's/^ *(.)[a-z]*, (..).* p99 (.*) p50 (.*) ms;.*cores: (.*) client, (.*) server/\1\2 \3 \4 \5 \6/' | paste -d'|' - - - - - -; } >$O/report 2>&1
