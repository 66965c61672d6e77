# shellcheck shell=bash disable=SC2154 # The variables are those of run, which sources this.
# What happens to the cluster while the recorders run.

# Causes a fault, and leaves it in place until the cluster has got round it. $note tells like ones apart.
outage() {
  local began
  say "$*"
  began=$(now)
  quietly "$@" || rescue "$*${note:+, $note}"
  event fault "$began" "$*${note:+, $note}"
  await_service
  event repair "$(now)"
}

# Records that the cluster did not come back unaided, which fails the run, and helps it on to the next fault.
rescue() {
  say "'$1' failed; trying 'recover'"
  event rescued "$(now)" "$1"
  must recover --yes
  must cluster up
}

# give KEY NODE. A node that has just failed takes no ranges for a while.
give() {
  local deadline=$((SECONDS + 90))
  until quietly move "$1" --to "$2"; do
    ((SECONDS < deadline)) || fail "$2 takes no range; see $record/commands.log"
    sleep 1
  done
}

hand_over() {
  local began
  began=$(now)
  give '{stall}' "$1"
  event moved "$began" "$1"
}

# Waits until the node at this URL stops, and prints when it was last asked and found healthy.
last_healthy() {
  python3 - "$1health" <<'END'
import sys, time, urllib.request
opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
try:
    while True:
        asked = time.monotonic_ns()
        opener.open(sys.argv[1]).close()
        healthy = asked
        time.sleep(0.05)
except OSError:
    print(healthy)
END
}

maintain() {
  local began
  say "moves, a drain and a rolling restart, which nobody should notice"
  began=$(now)
  must churn --moves-per-minute 500 --for 5s
  must drain cache-1
  must undrain cache-1
  last_healthy "$(rf status --json | jq -r '.nodes[] | select(.role == "gateway") | .http')" >"$work/healthy" &
  local watcher=$!
  must cluster restart
  wait "$watcher"
  event gateway-restart "$(<"$work/healthy")"
  event maintenance "$began"
  sleep 5 # The gateway's clients find out that their idle connections are closed.
}

stall_writes() {
  say "writes stall on their way to the owner, while the range goes A, B, C, A"
  must sharder off
  give '{stall}' cache-1
  cli_put 0 '{stall}cli' cli1 any
  cli_put 1 '{stall}cli' cli2 =- --if-absent
  must fault hold gateway-1 cache-1
  must fault hold client cache-1
  event held "$(now)" "before the owner"
  hand_over cache-2
  sleep 4
  hand_over cache-3
  hand_over cache-1
  sleep 1
  event released "$(now)"
  must fault heal
  await_service

  say "writes stall on their way to storage, while the range goes A, B, C"
  # With other ranges, their writes would fill the link, and ours would never leave the server.
  must drain cache-2
  must undrain cache-2
  give '{stall}' cache-2
  must fault hold cache-2 storage
  event held "$(now)" "before storage"
  cli_put 4 '{stall}cli' cli3 any --timeout 2s
  hand_over cache-3
  hand_over app-1
  sleep 1
  event released "$(now)"
  must fault heal
  await_service
  must sharder on
}

pause_recorder() {
  local began
  kill -STOP "${recorders[$1]}"
  began=$(now)
  sleep "$2"
  event paused "$began" "$1"
  kill -CONT "${recorders[$1]}"
}

fail_under_churn() {
  local seconds
  say "churn, splits, lost guards, a wiped disk and paused applications"
  rf churn --moves-per-minute 500 --for 30s >"$record/churn.log" 2>&1 &
  local churn=$!
  for seconds in 0.3 0.7 2 3; do
    pause_recorder holder "$seconds"
    sleep 1
  done
  if [[ $store == replicated ]]; then
    must tablet split hot:0
    must tablet split mostly:0
  fi
  outage fault drop-guards
  if [[ $store == replicated ]]; then
    outage fault wipe storage-1
    must fault start storage-1
  fi
  outage fault wipe controller-1
  must fault start controller-1
  pause_recorder linked 8
  wait "$churn" || say "churn reported failed moves: $(tail -n 1 "$record/churn.log")"
}

kill_owner_under_churn() {
  say "churn, a paused application and a killed owner"
  give probe:1 cache-3
  rf churn --moves-per-minute 500 --for 15s >"$record/churn.log" 2>&1 &
  local churn=$!
  pause_recorder holder 3
  outage fault kill cache-3
  wait "$churn" || say "churn reported failed moves: $(tail -n 1 "$record/churn.log")"
  must cluster up
}

fail_owners() {
  give probe:1 cache-3
  outage fault kill cache-3
  must fault start cache-3
  give probe:2 cache-2
  outage fault pause cache-2
  must fault resume cache-2
  give probe:0 cache-1
  give '{stall}' cache-1
  (sleep 2 && recorder pipeline "$gateway" && finish_recorder pipeline) &
  local pipeline=$!
  outage fault cut cache-1 storage --both
  must fault heal
  wait "$pipeline"
}

lose_java_clients() {
  local key
  say "an owner loses its Java clients, who ask backups while the others write through it"
  for key in hot:0 mostly:0 mostly:1 crowd:0; do
    give "$key" cache-3
  done
  must fault cut client cache-3 --both
  sleep 4
  must fault heal
}

lose_all_clients() {
  give probe:0 cache-2
  must fault cut cache cache-2 --both
  must fault cut gateway cache-2 --both
  note="and from all its other clients" outage fault cut client cache-2 --both
  must fault heal
}

give_leased_keys() {
  local key
  for key in probe:0 hot:0 mostly:{0..3}; do
    give "$key" "$1"
  done
}

# lose_controllers OWNER WORDS FAULT. The function FAULT strikes the owner just before they return.
lose_controllers() {
  local began struck=""
  say "all controllers are down, and $1 is $2 as they return"
  must sharder off
  give_leased_keys "$1"
  began=$(now)
  at_once kill controller-{1,2,3}
  [[ $store != postgres ]] || struck=$(now)
  sleep 10
  event headless "$began" "$struck"
  must fault start controller-1
  "$3" "$1"
  note="with an owner $2" outage fault start controller-2
  must fault heal
  must fault resume "$1"
  must cluster up
  must sharder on
}

pause_owner() { must fault pause "$1"; }

cut_off_owner() {
  must fault cut "$1" controller --both
  must fault cut "$1" storage --both
}

# It serves the Java clients on storage's word, which comes late, while other doors write at its successor.
strand_owner() {
  local peer
  for peer in controller gateway cache; do
    must fault cut "$peer" "$1" --both
  done
  must fault delay storage "$1" 150ms
}

# lose_lease OWNER SECONDS. A silence of about one term ends a lease that its holder still finds valid.
lose_lease() {
  local began
  say "$1 is not heard for $2 s, and rejoins while its clients hold leases"
  began=$SECONDS
  must sharder off
  give_leased_keys "$1"
  # Soon after other trouble, the controllers would wait for longer.
  sleep $((began + 22 > SECONDS ? began + 22 - SECONDS : 0))
  (sleep "$2" && must fault heal) &
  local heal=$!
  must fault hold "$1" controller
  wait "$heal"
  must fault heal
  await_service
  sleep 3
  [[ $(rf locate mostly:0 --json | jq -r .owner) == "$1" ]] || event rejoined "$(now)" "$2"
  must sharder on
}

fallbacks_of() { grep -c 'as no controller finishes its move' "$work/cluster/$1/log" || true; }

# Slow links stretch each move, so that the controllers die with several half done.
kill_controllers_under_churn() {
  must fault delay cache controller 150ms
  must fault delay controller cache 150ms
  rf churn --moves-per-minute 3000 --for 6s >"$record/churn.log" 2>&1 &
  churn=$!
  sleep 4
  at_once kill controller-{1,2,3} "$@"
}

# abandon_moves WORDS FAULT. FAULT strikes the server that took most ranges back, as the controllers return.
abandon_moves() {
  local began churn node taken most=0 owner=cache-1
  local -A before
  say "all controllers die in the middle of moves, and an old owner is $1 as they return"
  for node in cache-{1,2,3}; do
    before[$node]=$(fallbacks_of "$node")
  done
  kill_controllers_under_churn
  began=$(now)
  if [[ $store == postgres ]]; then
    sleep 4
    event unrecorded "$began"
  else
    event fault "$began" "controllers killed during moves"
    await_service
    event repair "$(now)"
    sweep
  fi
  sleep 4
  for node in cache-{1,2,3}; do
    taken=$(($(fallbacks_of "$node") - before[$node]))
    if ((taken > most)); then
      most=$taken owner=$node
    fi
  done
  event fallback "$began" "$most"
  must fault heal
  must fault start controller-1
  "$2" "$owner"
  note="with an old owner $1" outage fault start controller-2
  [[ $store != postgres ]] || sweep
  must fault heal
  must fault resume "$owner"
  must cluster up
  wait "$churn" || true
}

# The server is the old owner of some of these moves, and the target of others.
abandon_moves_and_kill() {
  local churn
  say "all controllers die in the middle of moves, and so does $1"
  kill_controllers_under_churn "$1"
  sleep 6
  must fault heal
  must fault start controller-1
  note="after abandoned moves, without $1" outage fault start controller-2
  must cluster up
  wait "$churn" || true
}

# Each storage node takes its turn, so every group loses its leader in both ways.
storm() {
  local node
  say "reads meet writes all the time, while ranges move and storage's leaders fail"
  recorder storm "$caches"
  sleep 10
  rf churn --moves-per-minute 500 --for 30s >"$record/churn.log" 2>&1 &
  local churn=$!
  if [[ $store == replicated ]]; then
    for node in storage-{1,2,3}; do
      outage fault cut "$node" storage --both
      must fault heal
      sleep 2
      outage fault pause "$node"
      must fault resume "$node"
      sleep 2
    done
  fi
  wait "$churn" || say "churn reported failed moves: $(tail -n 1 "$record/churn.log")"
  touch "$record/calm"
  finish_recorder storm
}

sweep() {
  local name=sweep-$SECONDS-
  recorder "$name" "$caches"
  finish_recorder "$name"
}

surge() {
  say "a client sends more writes than can commit in time"
  recorder surge "$caches"
  finish_recorder surge
}

# Leaves a majority of ROLE-2, on an old copy of its disk, and ROLE-3, which has missed some commits.
restore_old_disk() {
  local role=$1 data=$work/cluster/$1-2/data began
  say "$role-2 comes back on an older disk, with only a peer that lags"
  must fault kill "$role-2"
  cp -a "$data" "$work/old-disk"
  must cluster up
  must fault kill "$role-3"
  began=$(now)
  must churn --moves-per-minute 500 --for 3s
  event lagging "$began" "$role"
  must fault kill "$role-1"
  must fault kill "$role-2"
  began=$(now)
  rm -r "$data"
  mv "$work/old-disk" "$data"
  must fault start "$role-3"
  must fault start "$role-2"
  if [[ $role == controller ]]; then
    expect_exit 1 quietly status
  else
    sleep 8
  fi
  event outdated "$began" "$role"
  note="after an older $role disk" outage cluster up
}

bypass_the_cache() {
  local sql
  for sql in "update rangefence.objects set value = 'x'" "delete from rangefence.objects" \
    "truncate rangefence.objects" "delete from rangefence.guards"; do
    expect_exit 1 psql_run "$sql"
  done
  expect_exit 0 psql_run "select count(value) from rangefence.objects"
}

# at_once FAULT NODE...
at_once() {
  local node job jobs=()
  for node in "${@:2}"; do
    must fault "$1" "$node" &
    jobs+=($!)
  done
  for job in "${jobs[@]}"; do
    wait "$job"
  done
}

kill_nodes() {
  local nodes
  mapfile -t nodes < <(rf status --json | jq -r '.nodes[] | select(.pid) | .name')
  at_once kill "${nodes[@]}" &
  local kills=$!
  if [[ $store == postgres ]]; then
    postgres pg_ctl stop -m immediate
  fi
  wait "$kills"
}

kill_everything() {
  local began
  say "kill everything"
  began=$(now)
  kill_nodes
  sleep 6 # Outlasts the linked application's lease, so that every later answer shows a recovery.
  cli_put 3 '{stall}cli' cli4 any --timeout 1s
  if [[ $store == postgres ]]; then
    start_postgres
  fi
  outage cluster up
  event blackout "$began"
}

# An earlier release makes the cluster, fills it and crashes. Its data must outlast the whole run.
inherit() {
  local launcher=$AUDIT_OLD_RELEASE round
  say "an earlier release writes the cluster's first data"
  must cluster up --faults --port "$port" "$@"
  python3 -B "$here/heirlooms.py" >"$record/heirlooms.jsonl"
  head -c 16M /dev/urandom >"$work/large"
  # Enough log for a snapshot.
  for ((round = 0; round < 10; round++)); do
    must put old-deleted --file "$work/large"
  done
  must delete old-deleted
  must import "$record/heirlooms.jsonl"
  must churn --moves-per-minute 500 --for 3s
  if [[ $store == replicated ]]; then
    must tablet split old:0
  fi
  must export "$record/inherited.jsonl"
  kill_nodes
  must cluster down
  if [[ $store == postgres ]]; then
    start_postgres
  fi
}

# Kills the new release's nodes as soon as one has converted a file, and so others have not.
interrupt_upgrade() {
  local stamp=$work/before-upgrade
  say "the upgrade is killed in the middle of its first start"
  touch "$stamp"
  "$launcher" cluster up --faults --port "$port" "$@" "${target[@]}" >>"$record/commands.log" 2>&1 &
  local up=$!
  until [[ -n $(find "$work/cluster" -name ledger -newer "$stamp" -print -quit 2>/dev/null) ]]; do
    kill -0 "$up" || fail "no ledger was converted; see $record/commands.log"
    sleep 0.02
  done
  kill -KILL "$up"
  find "$work"/cluster/*-[0-9]/pid -newer "$stamp" -exec cat {} + | xargs kill -KILL
  wait "$up" 2>/dev/null || true
  must cluster down
}
