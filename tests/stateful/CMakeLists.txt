pomona_add_test(stateful_test pomona_native pomona_ng pomona_control pomona_dataplane pomona_test_support)
target_sources(stateful_test PRIVATE media_path.cpp request_generator.cpp ../control/scripted_group.cpp)
