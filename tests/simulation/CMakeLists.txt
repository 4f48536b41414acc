pomona_add_library(pomona_simulation pomona_engine pomona_guard pomona_relay pomona_test_support)
pomona_add_program(pomona-simulation pomona_simulation pomona_allocator CLI11::CLI11)

foreach(first_seed RANGE 1 200 25)
  add_test(NAME simulation_from_seed_${first_seed} COMMAND pomona-simulation --seed ${first_seed} --count 25 --jobs 1)
  add_test(NAME simulation_http_from_seed_${first_seed}
    COMMAND pomona-simulation --http-only --seed ${first_seed} --count 25 --jobs 1)
  add_test(NAME simulation_basic_faults_from_seed_${first_seed}
    COMMAND pomona-simulation --basic-faults --http-only --seed ${first_seed} --count 25 --jobs 1)
endforeach()

foreach(group_count 2 3 4)
  add_test(NAME simulation_of_${group_count}_groups
    COMMAND pomona-simulation --groups ${group_count} --count 12 --jobs 1)
endforeach()

foreach(episode crash_after_loss crash_after_control_outage crash_after_standby_pause crash_after_standby_restart
    all_relay_restart power_loss operator_recovery disk_loss journal_damage full_runtime_directory voter_change)
  add_test(NAME simulation_${episode} COMMAND pomona-simulation --episode ${episode} --count 25 --jobs 1)
endforeach()

# Each of these seeds takes about 12 s.
foreach(first_seed RANGE 1 25 5)
  add_test(NAME simulation_stalled_sbc_path_from_seed_${first_seed}
    COMMAND pomona-simulation --episode stalled_sbc_path --seed ${first_seed} --count 5 --jobs 1)
endforeach()
