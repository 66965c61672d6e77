H=$(cd $(dirname $0); pwd); i=0; export RF=$PWD/bin/rangefence JDK=/usr/lib/jvm/temurin-25-jdk-amd64
for n in third stall write calm; do rm -rf /tmp/w$n; mkdir /tmp/w$n; WORK=/tmp/w$n PORT=$((16000+i*500)) taskset -c $((i*8))-$((i*8+7)) timeout 170 bash $H/one.sh $n > /tmp/$n.log 2>&1 & i=$((i+1)); done; wait
cat /tmp/{third,stall,write,calm}.log | grep -E ' = [a-z]+ +(q|w|wflood) +offered| = w[a-z]+ +writes|STALE|cannot tell' | sed -E 's/^.* = //; s/offered +[0-9]+.s//; s/last bad second/bad/; s/OVERLOADED/OV/; s/ +/ /g' | cut -c1-135
grep '| keys' /tmp/calm.log | tail -14 | sed -E 's/.*cpu s([0-9.]+) c([0-9.]+) k[0-9.]+ l([0-9.]+).*/\1 \2 \3/' | awk '{s+=$1;c+=$2;l+=$3}END{printf "calm cpu storage %.3f cache %.3f client %.3f\n",s/NR,c/NR,l/NR}'
