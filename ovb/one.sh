source "$(dirname "$0")/lib.sh"
W='load 0 60000; stream q clients=60 from=0 count=60000 per=10; stream writes apart kind=write clients=2 from=200000 count=5000; churn on; rate writes 20; rate q 3000; wait 8; rate q 10000; wait 20; rate q 5000; confine; wait 5; phase calm 4;'
STALL="pause cache,storage,controller; wait 10; resume cache,storage,controller; phase stall 10; phase later 10;"
THIRD="pin cache-1,cache-2,cache-3 controller; rate q ${RATE:-8300}; wait 2; phase before 3; kill cache-1,cache-2,cache-3; wait 2; phase first 10; wait 3; phase later 5"
case $1 in
third) play cache=9 size=2000 <<<"$W $THIRD";;
stall) play cache=9 size=2000 <<<"$W $STALL";;
both) play cache=9 size=2000 <<<"$W $STALL $THIRD";;
write) play cache=9 memory=8m size=1000 <<<"stream writes apart kind=write clients=2 from=300000 count=5000 size=200; stream wflood kind=write clients=40 from=400000 count=20000 size=200; churn on; rate writes 20; rate wflood 3000; wait 35; rate wflood 0; confine; pin cache $(python3 -c 'import os; c=sorted(os.sched_getaffinity(0)); print(*c[1:3],*c[5:],sep=",")'); wait 3; rate wflood ${RATE:-35000}; wait 3; phase wflood 14; rate wflood 2500; wait 10; phase wafter 6";;
esac
