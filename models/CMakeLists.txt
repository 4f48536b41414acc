# Runs Spin on MODEL.pml with the remaining arguments, and passes if the report matches `expected_output`.
function(add_model_test name model expected_output)
  add_test(NAME model_${name}
    COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/check-model ${CMAKE_CURRENT_SOURCE_DIR}/${model}.pml ${ARGN})
  set_tests_properties(model_${name} PROPERTIES LABELS model PASS_REGULAR_EXPRESSION "${expected_output}"
    FAIL_REGULAR_EXPRESSION "search depth too small;MEMLIM;out of memory;invalid array index")
endfunction()

# Within the same BOUNDS, the model must have no error, and a counterexample without each of the RULES.
function(add_model_tests name model)
  cmake_parse_arguments(PARSE_ARGV 2 argument "" "" "BOUNDS;RULES")
  add_model_test(${name} ${model} "errors: 0" ${argument_BOUNDS})
  foreach(rule IN LISTS argument_RULES)
    add_model_test(${name}_without_${rule} ${model} "assertion violated" ${argument_BOUNDS} -DREMOVED_RULE=${rule})
    # These searches take less time than the optimizer.
    set_tests_properties(model_${name}_without_${rule} PROPERTIES ENVIRONMENT OPTIMIZATION=-O0)
  endforeach()
endfunction()

add_model_tests(register voters BOUNDS -DMAX_BALLOTS=3 -DMAX_VIEW_CHANGES=1
  RULES promise_order accept_order promised_by_majority chosen_by_majority grant_expiry lease_from_send_time
    grant_survives_restart release_before_handover eviction_chosen_first unlisted_relay_recovers retry_keeps_recovery
    synced_before_reply)
add_model_tests(inherited_ballot voters BOUNDS -DMAX_BALLOTS=1 -DMAX_VIEW_CHANGES=3 RULES sequence_order)
add_model_tests(lost_disks voters BOUNDS -DMAX_LOST_DISKS=2 -DMAX_VIEW_CHANGES=1
  RULES voter_incarnation unanimous_founding lost_grant_wait skipped_epochs founding_recovers)
add_model_tests(joint_voters joint_voters
  RULES joint_view joint_view_is_chosen_first promises_of_newest_view vote_is_durable)
add_model_tests(standbys standbys
  RULES relay_incarnation listed_candidate evict_before_commit catch_up require_before_listing progress_version)
# Four view changes and a restart together need gigabytes (journal/spin-model.md).
add_model_tests(standbys_with_restart standbys BOUNDS -DMAX_SEQUENCE=3)
add_model_tests(standbys_without_restart standbys BOUNDS -DMAX_SEQUENCE=4 -DMAX_RESTART_COUNT=0)
add_model_tests(claims claims
  RULES compare_and_swap revoke_before_replace revoke_ends_pending_claim drain_before_reply release_names_claim
    drain_before_release only_pending_claim_revokes only_pending_claim_is_granted)
add_model_tests(claims_of_one_group claims BOUNDS -DGROUP_COUNT=2
  RULES revoke_covers_earlier_claims register_keeps_highest_number release_waits_for_group)
add_model_tests(claims_with_moved_prefix claims BOUNDS -DCALL_COUNT=2 -DMOVES_PREFIX=1
  RULES new_home_is_closed old_home_closes confirm_before_repeat repeat_claims drain_before_repeated grant_names_session)
add_model_tests(claims_with_lost_changes claims BOUNDS -DCALL_COUNT=2 -DLOSES_CHANGES=1
  RULES lost_changes_close_home repeat_claims grant_names_session)
add_model_tests(journal journal
  RULES unlisted_relay_fetches source_is_listed source_is_fenced epoch_is_stored write_before_confirmation
    journal_identifier majority_is_listed confirm_before_listing commit_on_all_listed all_listed_are_lost
    newest_disk_copy loss_is_logged_before_listing)
add_model_tests(anchors anchors
  RULES committed_window pending_window reported_position pin_has_changed pin_is_committed initial_window
    start_above_window)
