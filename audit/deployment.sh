# shellcheck shell=bash disable=SC2154,SC2034 # The variables are those of run, which sources this.
# A cluster that is set up by hand, as docs/deployment.md says, with TLS, users and zones.

declare -A pids ports zones
next_port=0
settings=()

address_of() { echo "127.0.0.1:${ports[$1]}"; }

list_of() {
  local node list=
  for node in "$@"; do
    list+=,$(address_of "$node")
  done
  echo "${list#,}"
}

# place NODE [ZONE]. Gives it an address that no node has had.
place() {
  ports[$1]=$((port + next_port))
  next_port=$((next_port + 2))
  zones[$1]=${2:-${zones[$1]}}
}

# configure CONTROLLER... Writes the file that every node shares, and points the command line at them.
configure() {
  printf '%s\n' "cluster = audit" "controllers = $(list_of "$@")" "cache-servers = $caches" "initial-storage = 3" \
    "memory = 32m" "block-cache = 16m" "threads = 2" "${settings[@]}" >"$work/rangefence.conf"
  target=(--cluster audit --connect "$(list_of "$@")" --credentials "$keyring/clients/admin")
}

launch() {
  local node role data
  for node in "$@"; do
    role=${node%-*} data=()
    [[ $role == cache || $role == gateway ]] || data=(--data "$work/cluster/$node/data")
    mkdir -p "$work/cluster/$node"
    RANGEFENCE_JAVA_OPTS=-Xmx1g "$launcher" "$role" --config "$work/rangefence.conf" --name "$node" \
      --zone "${zones[$node]}" --listen "$(address_of "$node")" --http "127.0.0.1:$((ports[$node] + 1))" \
      --tls "$keyring/$role" "${data[@]}" >>"$work/cluster/$node/log" 2>&1 &
    pids[$node]=$!
  done
}

# signal NAME NODE...
signal() {
  local node
  for node in "${@:2}"; do
    kill "-$1" "${pids[$node]}"
  done
}

crash() {
  local node
  signal KILL "$@"
  for node in "$@"; do
    wait "${pids[$node]}" 2>/dev/null || true
    unset "pids[$node]"
  done
}

terminate() {
  signal TERM "$1"
  expect_exit 0 wait "${pids[$1]}"
  unset "pids[$1]"
}

erase() {
  local node
  for node in "$@"; do
    rm -rf "$work/cluster/$node/data"
  done
}

# answers NODE STATUS [WORDS]
answers() { await_health "127.0.0.1:$((ports[$1] + 1))" "${@:2}"; }

await_nodes() {
  local node
  for node in "$@"; do
    answers "$node" 200 || fail "$node does not get well; see $work/cluster/$node/log"
  done
}

revive() {
  launch "$@"
  await_nodes "$@"
}

# strike WORDS COMMAND... Like outage, for any command.
strike() {
  local began
  say "$1"
  began=$(now)
  "${@:2}"
  event fault "$began" "$1"
  await_service
  event repair "$(now)"
}

user() { "$launcher" user "$@" --keyring "$keyring" >>"$record/commands.log" 2>&1; }
# withdraw ARGUMENT... Like user, for a change that every running node must confirm.
withdraw() {
  local node all=
  for node in "${!pids[@]}"; do
    [[ $node != @(controller|storage|cache|gateway)-* ]] || all+=,127.0.0.1:$((ports[$node] + 1))
  done
  user "$@" --nodes "${all#,}"
}
issue_certificates() { "$launcher" certs "$keyring" --hosts localhost >>"$record/commands.log" 2>&1; }

add_users() {
  local name
  for name in shop removed rotated; do
    user add "$name" --rights read,write
  done
  user add tenant --rights read,write --prefix tenant:
  user add reader --rights read
  user add writer --rights write
  user add watchman --rights monitor
}

deploy() {
  local number zone_names=(- a b c) linked=() nodes=(controller-{1,2,3} cache-{1,2,3} gateway-1)
  keyring=$work/keyring
  issue_certificates
  add_users
  for number in 1 2 3; do
    place "controller-$number" "${zone_names[number]}"
    place "storage-$number" "${zone_names[number]}"
    place "cache-$number" "${zone_names[number]}"
  done
  place gateway-1 c
  caches=$(list_of cache-{1,2,3})
  gateway=$(address_of gateway-1)
  if [[ $store == postgres ]]; then
    create_database
    on_second create_database # Every named host must answer at the first start.
    linked=("jdbc:postgresql://127.0.0.1:$((port + 99)),127.0.0.1:$((port + 97))/postgres?user=audit" audit)
    settings=("store = ${linked[0]}")
  else
    nodes+=(storage-{1,2,3})
  fi
  configure controller-{1,2,3}
  launch "${nodes[@]}"
  await_nodes controller-{1,2,3}
  must create
  await_nodes "${nodes[@]}"
  [[ $store != postgres ]] || on_second postgres pg_ctl stop -m fast
  recorder users "$caches" "$gateway"
  recorder sharers "$caches"
  start_recorders "${linked[@]}"
}

# No log may have a secret, or a value, which is a name said several times.
search_logs() {
  local logs=("$work"/cluster/*/log "$record"/linked.log)
  sed -n 's/^secret = "\(.*\)"/\1/p' "$keyring"/clients/*/login >"$work/secrets"
  expect_exit 1 grep -m 3 -Ff "$work/secrets" "${logs[@]}"
  expect_exit 1 grep -m 3 -E '((client|linked|gateway)[0-9]+[ML]? ){2}' "${logs[@]}"
}
