#!/bin/bash
# One full run, with a profile of its last turn.
export JAVA_HOME=/usr/lib/jvm/temurin-25-jdk-amd64; export PATH=$JAVA_HOME/bin:$PATH
O=/tmp/o; mkdir -p $O; A=/tmp/agent/linux-x64/libasyncProfiler.so
X=(); for r in client cache; do X+=(--jvm "$r=-XX:+UnlockDiagnosticVMOptions" --jvm "$r=-XX:+DebugNonSafepoints"); done
bin/rangefence bench app-server --against memcached --tls --openssl /tmp/ssl --turns 6 --turn 4s --cold-starts 0 --seed 1 "${X[@]}" >$O/out 2>$O/err &
b=$!
await() { until [ "$(grep -c "$1" $O/err)" -ge $2 ]; do kill -0 $b || return; sleep 0.1; done; }
ap() { jcmd $1 JVMTI.agent_load $A "\"$2\"" >/dev/null; }
prof() { ap $1 "start,$3,threads"; sleep $4; ap $1 "stop,collapsed,threads,$5file=$O/$2"; }
await 'rangefence, steady' 1
for p in $(pgrep -P $b); do c=$(tr '\0' ' ' </proc/$p/cmdline)
 case $c in *ManyServers*) S=$p;; *GeneratorMain*) [[ $c == *Xmx512m* || $c == *Xmx536870912* ]] || C+=" $p";; esac; done
await 'memcached, spell' 5
sleep 0.2
for p in $C; do prof $p c$p event=cpu-clock,interval=300us 3.3 & done; prof $S server event=cpu-clock,interval=300us 3.3
await 'rangefence, steady' 6
for p in $C; do prof $p a$p event=alloc,interval=64k 0.7 total, & done; prof $S serveralloc event=alloc,interval=16k 0.7 total,
await 'rangefence, spell' 6
sleep 1.5
for p in $C; do prof $p m$p event=cpu-clock,interval=300us 3 & done
wait
big() { ls -S $O/$1[0-9]* | head -1; }
{ tr -s ' ' <$O/out; grep -E 'steady|burst|spell|loaded|floor' $O/err | sed 's/queries.s//;s/ 0 stale, 0 errors; cores://;s/sustained, //;s/^ *//'; tail -n 2 $O/err
python3 rig/tree.py $(big c) 0.45 40; python3 rig/tree.py $O/server 0.45 40; python3 rig/tree.py $(big m) 2 12; python3 rig/tree.py $(big a) 101 10;  python3 rig/tree.py $O/serveralloc 101 14; } >/tmp/report 2>&1
