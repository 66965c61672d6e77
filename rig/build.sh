export JAVA_HOME=/usr/lib/jvm/temurin-25-jdk-amd64
(apt-get update -qq && apt-get install -y -qq memcached libssl-dev gcc) >/dev/null &
micromamba create -y -q -p /tmp/ssl -c conda-forge valkey-server &
bin/rangefence bench --help >/dev/null
mvn -B -q -N dependency:unpack -Dartifact=tools.profiler:async-profiler:4.6 -DoutputDirectory=/tmp/agent
wait; which memcached
ls /tmp/ssl/lib/libssl.so.3
