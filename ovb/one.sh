source "$(dirname "$0")/lib.sh"
W='load 0 60000; stream q clients=60 from=0 count=60000 per=10; stream writes apart kind=write clients=2 from=200000 count=5000; churn on; rate writes 20; rate q 3000; wait 8; rate q 10000; wait 20; rate q 5000; confine; '$(for i in {1..9}; do echo -n "quota cache-$i 0.1; "; done)
case $1 in
third) play cache=9 size=2000 <<<"$W wait 15; phase before 5; kill cache-1,cache-2,cache-3; wait 2; phase first 10; wait 3; phase later 10";;
stall) play cache=9 size=500 <<<"$W wait 8; pause cache,storage,controller; wait 10; resume cache,storage,controller; phase stall 15; rate q 40000; phase flood 15; rate q 5000; phase after 15";;
write) play cache=9 memory=8m size=1000 <<<"load 0 150000; stream writes apart kind=write clients=2 from=300000 count=5000 size=200; stream wflood kind=write clients=40 from=400000 count=20000 size=200; stream q clients=40 from=0 count=150000 per=10; churn on; rate writes 20; rate wflood 3000; rate q 500; wait 12; rate wflood 0; rate q 0; confine; quota storage 0.6; wait 3; rate wflood 25000; wait 4; phase wflood 10; rate wflood 0; phase wafter 11; rate q 6000; phase rflood 15; rate q 300; phase rafter 8";;
calm) play cache=3 size=2000 memory=256m <<<"load 0 50000; stream q clients=2 from=0 count=50000 per=10; stream w apart kind=write clients=2 from=200000 count=2000 size=20000; rate q 20000; rate w 500; wait 40; phase calm 30";;
esac
