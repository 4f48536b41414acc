pomona_add_test(failover_test pomona_replication)
target_sources(failover_test PRIVATE simulated_group.cpp)
# The random schedules take longest, so each kind runs beside the other tests.
set_tests_properties(failover_test PROPERTIES ENVIRONMENT GTEST_FILTER=-RandomFaults.*:LastingFaults.*)
add_test(NAME failover_lasting_faults COMMAND failover_test --gtest_brief=1 --gtest_filter=LastingFaults.*)
foreach(index RANGE 2)
  add_test(NAME failover_random_faults_${index} COMMAND failover_test --gtest_brief=1 --gtest_filter=RandomFaults.*)
  set_tests_properties(failover_random_faults_${index} PROPERTIES
    ENVIRONMENT "GTEST_TOTAL_SHARDS=3;GTEST_SHARD_INDEX=${index}")
endforeach()
pomona_add_fuzzer(etcd_value_fuzzer pomona_failover)
pomona_add_fuzzer(vote_fuzzer pomona_failover)
pomona_add_fuzzer(heartbeat_fuzzer pomona_failover)
