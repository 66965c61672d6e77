# shellcheck shell=bash disable=SC2154 # The variables are those of run, which sources this.
# What operators do to the cluster while the recorders run, by the manual but at bad moments.

http_of() { sed -n 's/^http = "\(.*\)"/\1/p' "$work/cluster/$1/node.conf"; }

# await_health HOST:PORT STATUS [WORDS]. Fails after a minute.
await_health() {
  python3 - "$keyring" "$@" >>"$record/commands.log" <<'END'
import http.client, ssl, sys, time
keyring, address, status, *words = sys.argv[1:]
deadline, answer = time.monotonic() + 60, None
while time.monotonic() < deadline:
    try:
        link = (http.client.HTTPSConnection(address, timeout=5, context=ssl.create_default_context(cafile=f"{keyring}/ca.pem"))
                if keyring else http.client.HTTPConnection(address, timeout=5))
        link.request("GET", "/health")
        reply = link.getresponse()
        answer = reply.status, reply.read().decode()
        if answer[0] == int(status) and all(word in answer[1] for word in words):
            sys.exit(print(address, answer))
    except OSError:
        pass
    time.sleep(0.1)
sys.exit(f"{address} still answers {answer}")
END
}

# Like a volume's snapshot, this is taken of a running node, and brings back the files' inodes.
snapshot_disk() {
  must fault pause "$1"
  cp -al "$work/cluster/$1/data" "$work/old-disk-$1-inodes"
  cp -a "$work/cluster/$1/data" "$work/old-disk-$1"
  must fault resume "$1"
}

revert_disk() {
  local data=$work/cluster/$1/data old=$work/old-disk-$1
  cp -a "$old/." "$old-inodes"
  find "$data" -mindepth 1 -delete
  cp -al "$old-inodes/." "$data"
  rm -r "$old" "$old-inodes"
}

# Lets writes and moves commit that a node which is down, or a copy of a disk, lacks.
move_on() {
  local began
  began=$(now)
  await_service
  must churn --moves-per-minute 500 --for 3s
  event lagging "$began" "$1"
}

# Kills these nodes and every cache server, and freezes the linked one, so that none can tell what it knew.
kill_with_witnesses() {
  kill -STOP "${recorders[linked]}"
  at_once kill "$@" cache-{1,2,3}
}

end_outage() {
  kill -CONT "${recorders[linked]}"
  note=$1 outage cluster up
}

roll_back_in_place() {
  local role=$1 began others=()
  say "$role-2 is rolled back in place while the other holder of the latest commits is down"
  [[ $role == controller ]] || others=(controller-{1,2,3})
  snapshot_disk "$role-2"
  must fault kill "$role-3"
  move_on "$role, in place"
  kill_with_witnesses "$role"-{1,2} "${others[@]}"
  began=$(now)
  revert_disk "$role-2"
  at_once start "$role"-{2,3} "${others[@]}" cache-{1,2,3}
  sleep 8
  [[ $role == storage ]] || expect_exit 1 quietly status
  event outdated "$began" "$role, in place"
  end_outage "after a $role was rolled back"
}

start_replacement() {
  sed -E -e "s/^(listen|advertise) = .*/\1 = \"127.0.0.1:$((port + 94))\"/" \
    -e "s/^http = .*/http = \"127.0.0.1:$((port + 95))\"/" -e "s|^data = .*|data = \"$work/replacement\"|" \
    "$work/cluster/storage-1/node.conf" >"$work/replacement.conf"
  RANGEFENCE_JAVA_OPTS=-Xmx1g "$launcher" storage --config "$work/replacement.conf" >>"$record/replacement.log" 2>&1 &
  replacement=$!
}

kill_replacement() {
  kill -KILL "$replacement"
  wait "$replacement" 2>/dev/null || true
  replacement=
}

replace_paused_node() {
  local began
  say "a paused storage node is replaced, and wakes beside a peer that lags"
  must fault pause storage-1
  start_replacement
  expect_exit 0 await_health "127.0.0.1:$((port + 95))" 200
  must fault kill storage-3
  move_on "storage, replaced"
  kill_with_witnesses storage-2 controller-{1,2,3}
  kill_replacement
  began=$(now)
  must fault resume storage-1
  at_once start storage-3 controller-{1,2,3} cache-{1,2,3}
  sleep 8
  event outdated "$began" "storage, replaced"
  kill -CONT "${recorders[linked]}"
  note="beside its replaced peer" outage fault start storage-2
  expect_exit 0 await_health "$(http_of storage-1)" 503

  say "the replacement is paused and replaced in turn, and wakes while its successor catches up"
  must fault wipe storage-1
  start_replacement
  expect_exit 0 await_health "127.0.0.1:$((port + 95))" 200
  kill -STOP "$replacement"
  must fault start storage-1
  kill -CONT "$replacement"
  sleep 5
  kill_replacement
  note="after two processes had one name" outage cluster up
}

recover_controllers() {
  expect_exit 0 await_health "$(http_of controller-1)" 503 "rangefence recover"
  note=$1 outage recover --yes
}

restore_controllers() {
  local node
  say "all controllers are restored, while clients keep their copies"
  expect_exit 3 quietly recover --yes
  for node in controller-{1,2,3}; do
    snapshot_disk "$node"
  done
  must churn --moves-per-minute 500 --for 3s
  at_once kill controller-{1,2,3} cache-{1,2,3}
  for node in controller-{1,2,3}; do
    revert_disk "$node"
  done
  at_once start controller-{1,2,3} cache-{1,2,3}
  recover_controllers "of restored controllers"
  must cluster up
}

wipe_controllers() {
  say "all controllers are wiped, while an owner sleeps with its entries"
  give hot:0 cache-1
  give chain-client:0 cache-1
  must fault pause cache-1
  at_once wipe controller-{1,2,3}
  at_once start controller-{1,2,3}
  recover_controllers "of wiped controllers"
  must fault resume cache-1
  must cluster up
}

back_up() {
  local began
  began=$(now)
  must backup "$record/backups"
  event backup "$began"
}

back_up_under_faults() {
  local round
  say "backups under churn, while tablets split and a storage node is killed"
  rf churn --moves-per-minute 500 --for 15s >"$record/churn.log" 2>&1 &
  local churn=$!
  for round in 0 1 2 3; do
    quietly tablet split "chain-client:$round" &
    back_up
    wait $! || say "a tablet was not split"
  done
  (sleep 1 && must fault kill storage-1) &
  back_up
  wait $!
  back_up
  wait "$churn" || say "churn reported failed moves: $(tail -n 1 "$record/churn.log")"
  must cluster up
}

restore_backup() {
  say "a new cluster is filled from the last backup"
  must cluster down
  rm -rf "$work"/cluster/*/data
  mv "$work/cluster" "$work/first-cluster"
  must cluster up --closed --port "$port"
  must restore "$record/backups"
  must export "$record/restored.jsonl"
  expect_exit 3 quietly restore "$record/backups"
}

# The cluster must refuse a backup that lacks commits, and go on when the real database is back.
restore_database() {
  local began data=$work/postgres/data
  say "the database is replaced by its backup, and then brought back"
  data_folder=$data-other postgres pg_basebackup -h 127.0.0.1 -p $((port + 99)) -U audit -c fast --no-sync
  move_on database
  postgres pg_ctl stop -m immediate
  began=$(now)
  data_folder=$data-other start_postgres
  sleep 8
  event outdated "$began" database
  data_folder=$data-other postgres pg_ctl stop -m immediate
  start_postgres
  note="after a restored database" outage cluster up
}
