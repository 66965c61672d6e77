# shellcheck shell=bash disable=SC2154,SC2034 # The variables are those of run, which sources this.
# Faults that strike a part and must spare the rest: one link, one storage group, or the wall clocks.

partial_run() {
  local key
  event partial "$(now)"
  prepare_clocks
  partial=true large=false
  [[ $store == postgres ]] || cluster_flags=(--storage 5)
  start
  must sharder off
  for key in chain-{client,gateway}:{0,3}; do
    give "$key" app-1
  done
  overtake_held_writes
  slow_down_replies
  cut_single_links
  slow_down_single_links
  move_without_storage
  [[ $store == postgres ]] || lose_a_group
  step_clocks
}

# The server that cannot be reached may lose its ranges, so each fault starts afresh.
gather_on() {
  local key
  for key in '{late}' probe:0; do
    give "$key" "$1"
  done
}

# hold_writes FROM TO SECONDS
hold_writes() {
  say "writes are held from $1 to $2, and arrive after later ones"
  must fault hold "$1" "$2"
  sleep "$3"
  event overtaken "$(now)" "$1 to $2"
  must fault heal
  await_service
}

overtake_held_writes() {
  gather_on cache-1
  hold_writes client cache-1 9
  gather_on cache-2
  hold_writes gateway-1 cache-2 5
  gather_on cache-3
  must fault cut client cache-3 --both
  sleep 2
  hold_writes cache cache-3 9
}

slow_down_replies() {
  say "values are long on their way to a crowd of readers, while others write them"
  give flash:0 cache-1
  give flash:1 cache-1
  must fault delay cache-1 client 150ms
  sleep 8
  must fault heal
}

cut_single_links() {
  gather_on cache-1
  outage fault cut client cache-1 --both
  must fault heal
  gather_on cache-2
  outage fault cut cache-2 gateway-1
  must fault heal
}

# lasting WORDS. The fault that has just begun must fail nothing once its 30 s are over.
lasting() {
  local began
  say "$1"
  sleep 30
  began=$(now)
  sleep 5
  event settled "$began" "$1"
}

slow_down_single_links() {
  local leader
  if [[ $store == replicated ]]; then
    leader=$(rf tablet list --json | jq -r '.[0].leader')
    must fault delay "$leader" storage 600ms
    lasting "a storage leader's messages to its peers take 600 ms"
    must fault heal
  fi
  gather_on cache-3
  must fault delay cache-3 controller 600ms
  must fault delay client cache-1 600ms
  must fault delay cache-2 gateway-1 600ms
  lasting "each cache server has one link that takes 600 ms"
  must fault heal
}

move_without_storage() {
  local began
  say "ranges are asked to move while all of storage is down"
  await_service
  sleep 4 # Every still key is read, and so cached, where it now is.
  if [[ $store == postgres ]]; then
    postgres pg_ctl stop -m immediate
  else
    at_once kill storage-{1..5}
  fi
  sleep 4
  began=$(now)
  rf churn --moves-per-minute 3000 --for 8s >"$record/churn.log" 2>&1 &
  local churn=$!
  sleep 12
  event storeless "$began"
  [[ $store == replicated ]] || start_postgres
  note="after moves without storage" outage cluster up
  wait "$churn" || true
}

lose_a_group() {
  local tablets pair key began spared=
  tablets=$(rf tablet list --json)
  # Of the pairs of nodes that are a group's majority, the one that takes fewest tablets with it.
  pair=$(jq -c '. as $all | [.[].members | .[0:2], .[1:3]]
    | min_by(. as $pair | $all | map(select($pair - .members == [])) | length)' <<<"$tablets")
  for key in probe:{0..15}; do
    if rf locate "$key" --json | jq -e --argjson all "$tablets" --argjson pair "$pair" \
      '.tablet as $own | $all[] | select(.tablet == $own) | $pair - .members != []' >/dev/null; then
      spared+=" $key"
    fi
  done
  give "${spared##* }" cache-1
  say "a storage group loses $pair, then the controllers their leader, and then some ranges their owner"
  mapfile -t pair < <(jq -r '.[]' <<<"$pair")
  at_once kill "${pair[@]}"
  sleep 12 # The other groups replace the leaders that they had there.
  key=$(rf status --json | jq -r '.nodes[] | select(.role == "controller" and .leader) | .name' || true)
  began=$(now)
  must fault kill "$key"
  sleep 25
  event spared "$began" "$spared"
  must fault kill cache-1
  sleep 30
  began=$(now)
  sleep 5
  event spared "$began" "30 s after a crash:$spared"
  note="after a lost group" outage cluster up
}

# set_clocks SECONDS SECONDS SECONDS SECONDS
set_clocks() {
  python3 -Sc 'import os, struct, sys
os.write(os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT), struct.pack("4q", *map(int, sys.argv[2:])))' "$work/clocks" "$@"
}

prepare_clocks() {
  gcc -O2 -shared -fPIC -o "$work/wallclock.so" "$here/wallclock.c" -ldl
  set_clocks 0 0 0 0
  environment=(LD_PRELOAD="$work/wallclock.so" AUDIT_CLOCKS="$work/clocks")
}

step_clocks() {
  local step
  say "the wall clocks of nodes and clients step both ways, while ranges move and an owner sleeps"
  rf churn --moves-per-minute 500 --for 10s >"$record/churn.log" 2>&1 &
  local churn=$!
  set_clocks 3600 0 5 -5
  sleep 3
  must fault pause cache-1
  sleep 4
  # To these clocks, the owner has hardly slept.
  set_clocks 3596 -4 1 -9
  must fault resume cache-1
  for step in {1..20}; do
    set_clocks $((-step * 3600)) $((-step * 600)) $((-step * 60)) $((-step * 86400))
    sleep 0.1
  done
  lasting "the wall clocks have been set back"
  set_clocks 0 0 0 0
  await_service
  wait "$churn" || say "churn reported failed moves: $(tail -n 1 "$record/churn.log")"
}
