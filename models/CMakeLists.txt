# Runs Spin on takeover.pml with the remaining arguments, and passes if the report matches `expected_output`.
function(add_model_test name expected_output)
  add_test(NAME model_${name}
    COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/check-model ${CMAKE_CURRENT_SOURCE_DIR}/takeover.pml ${ARGN})
  set_tests_properties(model_${name} PROPERTIES LABELS model PASS_REGULAR_EXPRESSION "${expected_output}"
    FAIL_REGULAR_EXPRESSION "search depth too small;MEMLIM;out of memory;invalid array index")
endfunction()

add_model_test(lease "errors: 0" -DCHECK_LEASE)
# Four view changes and a restart together take 90 s and 2 GB (journal/spin-model.md).
add_model_test(log "errors: 0" -DCHECK_LOG -DMAX_RESTART_COUNT=0)
add_model_test(log_with_restart "errors: 0" -DCHECK_LOG -DMAX_SEQUENCE=3)

function(add_counterexample_tests property)
  foreach(rule IN LISTS ARGN)
    string(TOUPPER ${rule} macro_suffix)
    add_model_test(without_rule_${rule} "assertion violated"
      -DCHECK_${property} -DMAX_SEQUENCE=2 -DWITHOUT_RULE_${macro_suffix})
  endforeach()
endfunction()

add_counterexample_tests(LEASE 2_every_standby 2_send_time 4_grant_expiry 4_stop_granting 6_unknown_outcome)
add_counterexample_tests(LOG 1_incarnation 1_listed 3_cas_first 5_catch_up 5_require_first 5_progress_version)
