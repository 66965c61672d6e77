# shellcheck shell=bash disable=SC2154,SC2034 # The variables are those of run, which sources this.
# The manual's procedures, on the cluster of deployment.sh, each with a fault at a bad moment.

deployed_run() {
  event deployed "$(now)"
  deploy
  renew_and_restart
  revoke_users
  overload_by_reads
  if [[ $store == replicated ]]; then
    lose_zones
    readdress storage-3 cache-3 controller-3
    replace_controllers
    lose_two_disks
    back_up
  else
    fail_over
    promote_a_laggard
    dump_database
    load_the_dump_meanwhile
  fi
}

renew_and_restart() {
  local began node
  say "certificates are renewed, a secret is rotated, and a zone's nodes restart, which nobody should notice"
  began=$(now)
  issue_certificates
  user rotate shop
  user rotate rotated
  for node in {controller,storage,cache}-1; do
    if [[ -n ${pids[$node]:-} ]]; then
      terminate "$node"
      revive "$node"
    fi
  done
  event maintenance "$began"
}

revoke_users() {
  say "a user is removed, and an old secret ends, while each server owns some of the keys that they lease"
  give mostly:0 app-1
  give mostly:1 cache-1
  give mostly:2 cache-2
  withdraw remove removed
  event revoked "$(now)" removed
  withdraw rotate rotated --finish
  event revoked "$(now)" rotated
  expect_exit 3 as_user reader move probe:0 --to cache-1
  expect_exit 3 as_user tenant export "$work/forbidden.jsonl"
  expect_exit 3 as_user watchman get probe:0
  expect_exit 0 as_user watchman status
  strike "an owner is paused, and backups answer users with few rights" signal STOP cache-2
  signal CONT cache-2
}

as_user() {
  local target=("${target[@]:0:5}" "$keyring/clients/$1")
  quietly "${@:2}"
}

overload_by_reads() {
  say "a client reads more cold keys than storage can send"
  recorder misses "$caches"
  until [[ -f $record/filled ]]; do
    kill -0 "${recorders[misses]}"
    sleep 0.5
  done
  sleep 10
  strike "an owner is killed during the overload" crash cache-2
  touch "$record/calm"
  finish_recorder misses
  revive cache-2
}

# Waits for up to a minute until the filter holds for the output of the command.
await_json() {
  local deadline=$((SECONDS + 60))
  until rf "${@:2}" --json 2>>"$record/commands.log" | jq -e "$1" >/dev/null; do
    ((SECONDS < deadline)) || return 1
    sleep 1
  done
}

lose_zones() {
  say "a second storage node joins zone a"
  place storage-4 a
  launch storage-4
  rf churn --moves-per-minute 500 --for 30s >"$record/churn.log" 2>&1 &
  local churn=$!
  await_nodes storage-4
  sleep 3
  strike "zone a is killed, while replicas move into it" crash {controller,storage,cache}-1 storage-4
  sweep
  revive {controller,storage,cache}-1 storage-4
  strike "zone b is paused" signal STOP {controller,storage,cache}-2
  signal CONT {controller,storage,cache}-2
  await_nodes {controller,storage,cache}-2
  wait "$churn" || say "churn reported failed moves: $(tail -n 1 "$record/churn.log")"

  rf drain storage-1 >>"$record/commands.log" 2>&1 &
  local drain=$!
  sleep 3
  strike "a storage node is killed while it is drained" crash storage-1
  expect_exit 0 wait "$drain"
  await_nodes storage-{2,3,4}
  expect_exit 0 await_json '.problems | map(select(test("zone"))) == []' status
  erase storage-1
}

readdress() {
  local node
  strike "a zone is killed, to come back at new addresses" crash "$@"
  for node in "$@"; do
    place "$node"
  done
  configure controller-{1,2,3}
  revive "$@"
  strike "another zone is killed, so that the new addresses are needed" crash {controller,storage,cache}-2
  revive {controller,storage,cache}-2
}

# In the end none is left of those that the running nodes were told of at their start.
replace_controllers() {
  local old new members=(controller-{1,2,3})
  for old in 1 2 3; do
    new=controller-$((old + 3))
    say "$new replaces controller-$old, which is killed before it is removed"
    place "$new" "${zones[controller-$old]}"
    launch "$new"
    must controllers add "$(address_of "$new")"
    await_nodes "$new"
    members=("${members[@]:1}" "$new")
    configure "${members[@]}"
    crash "controller-$old"
    must controllers remove "$(address_of "controller-$old")"
  done
  say "the removed controllers are started again, with their old folders and addresses"
  configure controller-{1,2,3}
  launch controller-{1,2,3}
  configure "${members[@]}"
  sleep 6
  strike "an owner is killed under the new controllers" crash cache-1
  sweep
  crash controller-{1,2,3}
  revive cache-1
}

delete_ledgers() { find "$work/cluster/$1/data" -name ledger -delete; }

# The second step of "Lost disks", when the disk that is left lacks acknowledged writes.
lose_two_disks() {
  local began node
  say "two storage disks are lost, and the ledger of the third, which lags, is deleted"
  crash storage-4
  move_on "storage, two disks lost"
  kill -STOP "${recorders[linked]}"
  crash storage-{2,3} controller-{4,5,6} cache-{1,2,3}
  began=$(now)
  for node in storage-{2,3}; do
    mv "$work/cluster/$node/data" "$work/old-disk-$node"
  done
  delete_ledgers storage-4
  launch storage-{2,3,4} controller-{4,5,6} cache-{1,2,3}
  sleep 20
  event outdated "$began" "storage, two disks lost"
  crash storage-{2,3}
  erase storage-{2,3}
  for node in storage-{2,3}; do
    mv "$work/old-disk-$node" "$work/cluster/$node/data"
  done
  kill -CONT "${recorders[linked]}"
  strike "the lost disks are found" launch storage-{2,3}
  await_nodes storage-{2,3,4} cache-{1,2,3}
}

# Runs once the recorders have stopped. The cache servers and the gateway outlive their cluster, and are restarted.
restore_replicated_cluster() {
  local nodes=(controller-{4,5,6} storage-{2,3,4}) file
  say "the cluster is created anew under its cache servers, and a restore is killed halfway"
  expect_exit 0 quietly get probe:0
  crash "${nodes[@]}"
  erase "${nodes[@]}"
  launch "${nodes[@]}"
  await_nodes controller-{4,5,6}
  expect_exit 3 quietly get probe:0
  # They follow no other cluster.
  crash cache-{1,2,3} gateway-1
  launch cache-{1,2,3} gateway-1

  file=$(find "$record/backups" -name '*.values' -size +1 -print -quit)
  cp "$file" "$work/sound"
  printf '\0' | dd of="$file" bs=1 seek=100 conv=notrunc status=none
  expect_exit 3 quietly restore "$record/backups"
  cp "$work/sound" "$file"

  "$launcher" restore "$record/backups" "${target[@]}" >>"$record/commands.log" 2>&1 &
  local restore=$!
  until [[ $(rf get probe:0 2>&1) == *"is closed"* ]]; do
    kill -0 "$restore" || break
  done
  kill -KILL "$restore" || say "the restore was too quick to be killed"
  crash cache-1
  wait "$restore" 2>/dev/null || true
  if [[ $(rf status 2>&1) == *"is closed"* ]]; then
    expect_exit 3 quietly get probe:0
    must restore "$record/backups"
  fi
  await_nodes "${nodes[@]}" cache-{2,3} gateway-1
  revive cache-1
  give_up_disks
  must export "$record/restored.jsonl"
}

# The last two steps of "Lost disks". The export must still equal the backup.
give_up_disks() {
  local nodes=(controller-{4,5,6} storage-{2,3,4} cache-{1,2,3})
  say "two disks are lost for good, and the third has every write"
  sleep 3
  crash storage-{2,3,4}
  erase storage-{2,3}
  delete_ledgers storage-4
  revive storage-{2,3,4}

  say "two disks are lost for good, and with them a write, which is given up"
  crash storage-2
  must put doomed write --timeout 30s
  crash storage-{3,4}
  erase storage-{3,4}
  delete_ledgers storage-2
  launch storage-{2,3,4}
  sleep 8
  expect_exit 0 answers storage-2 503
  crash "${nodes[@]}"
  erase controller-{4,5,6}
  "$launcher" relabel --yes "$work"/cluster/storage-{2,3,4}/data >>"$record/commands.log" || fail "relabel failed"
  launch "${nodes[@]}"
  expect_exit 0 answers controller-4 503 "rangefence recover"
  must recover --yes
  await_nodes "${nodes[@]}"
  expect_exit 1 quietly get doomed
}

# The two servers take turns at being the primary. The first has the higher port.
on_second() { data_folder=$work/postgres/second database_port=$((port + 97)) "$@"; }

# follow PORT. Makes the server a standby of the one at that port.
follow() {
  rm -rf "${data_folder:-$work/postgres/data}"
  postgres pg_basebackup -h 127.0.0.1 -p "$1" -U audit -c fast --no-sync -R
  start_postgres
}

await_standby() {
  psql_run "alter system set synchronous_standby_names = '$1'"
  psql_run "select pg_reload_conf()"
}

fail_over() {
  local began
  say "the synchronous standby is away, and returns"
  on_second follow $((port + 99))
  await_standby '*'
  sleep 1
  move_on "no standby"
  on_second postgres pg_ctl stop -m immediate
  sleep 1 # What it had flushed may still be acknowledged.
  began=$(now)
  sleep 4
  event outdated "$began" "no standby"
  strike "the standby returns" on_second start_postgres

  rf churn --moves-per-minute 500 --for 10s >"$record/churn.log" 2>&1 &
  local churn=$!
  sleep 3
  say "the standby dies, then the primary with commits that it lacks, then an owner"
  on_second postgres pg_ctl stop -m immediate
  sleep 2
  postgres pg_ctl stop -m immediate
  crash cache-1
  on_second start_postgres
  on_second postgres pg_ctl -w promote
  strike "the standby is adopted" must adopt "127.0.0.1:$((port + 97))"
  sweep
  wait "$churn" || true
  revive cache-1
}

promote_a_laggard() {
  local began
  say "a standby that lags is promoted, while every node that could tell restarts"
  follow $((port + 97))
  postgres pg_ctl stop -m fast
  move_on "lagging standby"
  kill -STOP "${recorders[linked]}"
  crash controller-{1,2,3} cache-{1,2,3}
  on_second postgres pg_ctl stop -m immediate
  began=$(now)
  start_postgres
  postgres pg_ctl -w promote
  launch controller-{1,2,3} cache-{1,2,3}
  sleep 15
  expect_exit 3 quietly adopt "127.0.0.1:$((port + 99))"
  sleep 5
  event outdated "$began" "lagging standby"
  expect_exit 0 answers cache-1 503 accept-loss
  postgres pg_ctl stop -m immediate
  kill -CONT "${recorders[linked]}"
  strike "the primary is back" on_second start_postgres
  await_nodes cache-{1,2,3}
}

dump_database() {
  local began
  began=$(now)
  "$postgres_bin/pg_dump" -h 127.0.0.1 -p $((port + 97)) -U audit --schema rangefence --format directory --jobs 4 \
    --compress 0 --file "$work/old-disk-dump" postgres
  event dump "$began"
}

load_dump() {
  rm -rf "$work/postgres/data"
  create_database
  restore_dump
}

restore_dump() {
  "$postgres_bin/pg_restore" -h 127.0.0.1 -p $((port + 99)) -U audit --dbname postgres --jobs 4 "$@" \
    "$work/old-disk-dump"
}

load_the_dump_meanwhile() {
  local began
  say "the database dies, and a dump is loaded under the running cluster"
  move_on dump
  on_second postgres pg_ctl stop -m immediate
  began=$(now)
  load_dump
  sleep 10
  event outdated "$began" dump
  postgres pg_ctl stop -m immediate
  strike "the database is back" on_second start_postgres
}

# Runs once the recorders have stopped. What the new cluster shows counts as a read during the dump.
restore_postgres_cluster() {
  local lost
  say "a new cluster is made from the dump"
  crash "${!pids[@]}"
  on_second postgres pg_ctl stop -m immediate
  load_dump
  erase controller-{1,2,3}
  launch controller-{1,2,3} cache-{1,2,3}
  expect_exit 0 answers controller-1 503 "rangefence recover"
  must adopt "127.0.0.1:$((port + 99))"
  must recover --yes --without-missing
  await_nodes cache-{1,2,3}

  say "the dump is loaded over a later write, whose loss is accepted"
  lost=$(rf put doomed write)
  must get doomed
  restore_dump --clean
  expect_exit 3 quietly adopt "127.0.0.1:$((port + 99))"
  expect_exit 0 answers cache-1 503 accept-loss
  expect_exit 3 quietly get doomed
  must accept-loss --yes
  await_nodes cache-{1,2,3}
  expect_exit 1 quietly get doomed --timeout 30s
  expect_exit 0 test "$(rf put doomed again)" -gt "$lost"
  must export "$record/dumped.jsonl"
}
