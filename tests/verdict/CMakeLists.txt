pomona_add_test(verdict_test lab_verdict)
target_sources(verdict_test PRIVATE fake_run.cpp)
