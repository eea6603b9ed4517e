#!/usr/bin/env bash
# A case registry over the HTTP API, with curl and jq. See examples/README.md.
set -euo pipefail
shopt -s inherit_errexit

readonly table=cases_$RANDOM$RANDOM
readonly connection_refused=7
site_url=$CURIE_URL

# send_request METHOD PATH [CURL_ARGUMENT...]: prints the response, or fails with curl's exit code.
send_request() {
  # The token comes from a file descriptor, because other users can read a process's arguments.
  curl --silent --show-error --fail-with-body --max-time 10 --request "$1" \
    --header @<(echo "Authorization: Bearer $CURIE_TOKEN") "$site_url/v1/tables/$table$2" "${@:3}"
}

get_record() {
  send_request GET "/records/$1"
}

# update_record KEY JSON [CURL_ARGUMENT...]: sets last_version.
update_record() {
  local response exit_code=0
  response=$(send_request PATCH "/records/$1" --data "$2" "${@:3}") || exit_code=$?
  if ((exit_code != 0)); then
    echo "$response" >&2
    return "$exit_code"
  fi
  last_version=$(jq -r .version <<<"$response")
}

create_table() {
  send_request PUT '' --data '{}' >/dev/null
  send_request PUT /indexes/by_area --data '{"fields": ["postcode", "status"]}' >/dev/null
  local state=building
  while [[ $state != ready ]]; do
    sleep 0.1
    state=$(send_request GET /indexes/by_area | jq -r .state)
  done
}

# register_case KEY SYMPTOM CONTACT_COUNT
register_case() {
  update_record "$1" "$(jq -n --arg symptom "$2" --argjson count "$3" '{
    set: {postcode: "02134", status: "open"}, add: {symptoms: [$symptom]},
    increment: {contact_count: $count}, require: "absent"}')"
  echo "registered $1"
}

# Two users edit the same read. Its context keeps either from erasing the other.
edit_case() {
  local record
  record=$(get_record "$1")
  update_record "$1" "$(jq '{set: {status: "confirmed"}, context}' <<<"$record")"
  get_record "$1" | jq -r '"edited: status is \(.fields.status)"'
  update_record "$1" "$(jq '{set: {status: "closed"}, context}' <<<"$record")"
}

resolve_conflict() {
  local record
  record=$(get_record "$1")
  jq -r '"conflict: \(.conflicts.status | map(.value) | sort | join(", "))"' <<<"$record"
  update_record "$1" "$(jq '{
    discard: {status: [.conflicts.status[] | select(.value != "confirmed").id]}, context}' <<<"$record")"
  get_record "$1" | jq -r '"resolved: \(.conflicts | length) conflicts"'
}

# merge_duplicate KEY DUPLICATE_KEY
# Both records get both fields, so opposite merges in two sites have one winner.
merge_duplicate() {
  local batch
  batch=$(jq -n --argjson record "$(get_record "$1")" --argjson duplicate "$(get_record "$2")" '
    select($record.fields.status != "duplicate" and $duplicate.fields.status != "duplicate")
    | {atomic: true, operations: [
      ($record | {key, context, require: "unchanged",
        set: {status: .fields.status, merged_into: .key},
        add: {symptoms: $duplicate.fields.symptoms},
        increment: {contact_count: $duplicate.fields.contact_count}}),
      ($duplicate | {key, context, require: "unchanged",
        set: {status: "duplicate", merged_into: $record.key}})]}')
  if [[ -n $batch ]]; then
    last_version=$(send_request POST /bulk --data "$batch" | jq -r '.results[0].version')
  fi
  get_record "$1" | jq -r '.fields | "merged: \(.contact_count) contacts; \(.symptoms | join(", "))"'
}

print_counts() {
  local counts
  counts=$(send_request POST /indexes/by_area/count \
    --data '{"where": {"postcode": "02134"}, "group_by": "status"}')
  jq -r '"dashboard: \(.groups | map("\(.value)=\(.count)") | join(", "))"' <<<"$counts"
  jq -r '"other sites are included as of \(.as_of)"' <<<"$counts" >&2
}

# Counts again whenever the change feed reports a change.
drive_dashboard() {
  local page
  page=$(send_request GET /changes)
  print_counts
  register_case case-3 rash 1
  until jq -e 'any(.changes[]; .key == "case-3")' <<<"$page" >/dev/null; do
    page=$(send_request GET "/changes?wait_s=5&cursor=$(jq -r .cursor <<<"$page")")
  done
  print_counts
}

fail_over() {
  local update='{"increment": {"contact_count": 1}}' site_index=0 exit_code=0
  echo "Stop the first site, then press Enter."
  read -r || true
  update_record "$1" "$update" || exit_code=$?
  # After a timeout the write may have been applied, and another site would count it again.
  if ((exit_code == connection_refused)); then
    site_url=$CURIE_FAILOVER_URL
    site_index=1
    # The other site answers only once it has everything that the last write saw.
    update_record "$1" "$update" --header "Curie-After: $last_version"
  elif ((exit_code != 0)); then
    return "$exit_code"
  fi
  get_record "$1" | jq -r --arg site "$site_index" '"site \($site): \(.fields.contact_count) contacts"'
}

create_table
register_case case-1 fever 2
register_case case-2 cough 3
edit_case case-1
resolve_conflict case-1
merge_duplicate case-1 case-2
drive_dashboard
fail_over case-1
