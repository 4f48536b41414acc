pomona_add_library(pomona_simulation pomona_control pomona_dataplane pomona_engine pomona_failover pomona_guard
  pomona_test_support)
pomona_add_program(pomona-simulation pomona_simulation CLI11::CLI11)

foreach(first_seed RANGE 1 200 25)
  add_test(NAME simulation_from_seed_${first_seed} COMMAND pomona-simulation --seed ${first_seed} --count 25 --jobs 1)
endforeach()
