# It reads the statistics of the product's allocator, which the sanitizers replace.
if(NOT POMONA_SANITIZERS)
  pomona_add_test(memory_test pomona_allocator pomona_control pomona_dataplane pomona_test_support)
endif()
