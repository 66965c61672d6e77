# shellcheck shell=bash disable=SC2154,SC2034 # The variables are those of run, which sources this.
# Two procedures that change what the cluster is made of: a rolling upgrade, and a storage group that is written off.

upgrade_run() {
  local current=$launcher linked=() node
  local launcher=${AUDIT_OLD_RELEASE:?name the old release}
  event upgrade "$(now)"
  set_up_nodes
  recorder users "$caches" "$gateway"
  recorder sharers "$caches"
  for node in client holder shortcuts; do
    recorder "$node" "$caches"
  done
  recorder gateway "$gateway"
  sleep 20

  upgrade controller-{1,2}
  crash_under_churn controller-3 cache-1
  upgrade controller-3
  if [[ $store == replicated ]]; then
    upgrade storage-1
    crash_under_churn storage-2
    upgrade storage-{2,3}
  fi
  upgrade cache-1
  recorder linked "$caches" "127.0.0.1:$((port + 98))" "${linked[@]}"
  await_service
  await_service

  rf churn --moves-per-minute 500 --for 40s >"$record/churn.log" 2>&1 &
  local churn=$!
  for node in cache-{1,2}; do
    strike "$node is paused, among cache servers of both releases" signal STOP "$node"
    signal CONT "$node"
    pause_recorder holder 1
    await_nodes "$node"
  done
  strike "an old cache server is killed" crash cache-3
  revive cache-3
  strike "the controllers are killed, and start again" crash_and_launch controller-{1,2,3}
  wait "$churn" || say "churn reported failed moves: $(tail -n 1 "$record/churn.log")"
  await_nodes controller-{1,2,3} cache-{1,2,3}
  upgrade cache-{2,3} gateway-1
  sleep 5
}

upgrade() {
  local node began launcher=$current
  for node in "$@"; do
    say "$node is upgraded"
    began=$(now)
    terminate "$node"
    revive "$node"
    expect_exit 0 await_json '.problems == []' status
    event upgraded "$began" "$node"
  done
}

crash_and_launch() {
  local launcher=$current
  crash "$@"
  launch "$@"
}

crash_under_churn() {
  say "$* of the old release: killed under moves, and started again"
  rf churn --moves-per-minute 500 --for 12s >"$record/churn.log" 2>&1 &
  local churn=$!
  sleep 3
  crash "$@"
  sleep 8
  revive "$@"
  wait "$churn" || true
  sleep 10
}

write_off_run() {
  local members began
  cluster_flags=(--storage 6)
  start
  recorder sharers "$caches"
  sleep 15
  back_up
  sleep 10
  rf tablet list --json >"$work/tablets"
  jq -r '(.[0].members | sort) as $lost | .[] | select((.members | sort) == $lost) | .tablet' "$work/tablets" \
    >"$record/lost-tablets"
  mapfile -t members < <(jq -r '.[0].members[]' "$work/tablets")
  say "${members[*]} lose their disks, and their tablets are restored while a lease holder sleeps"
  at_once wipe "${members[@]}"
  at_once start "${members[@]}"
  sleep 25
  began=$(now)
  pause_recorder holder 4 &
  must restore-lost "$record/backups" --yes
  event written-off "$began"
  wait $!
  strike "the tablets are back" true
  must churn --moves-per-minute 500 --for 10s
  outage fault kill cache-1
  must cluster up
}

locate_keys() {
  cut -f 3 "$record"/*.ops | sort -u | "$jdk/bin/java" -cp "$work/classes:$jars" Positions >"$record/positions"
}
