pomona_add_program(pomona pomona_allocator pomona_agent pomona_ctl pomona_guard pomona_install pomona_relay)

# With glibc's allocator, the control thread saturates below 50,000 setups/s (journal/relay-threads.md).
add_library(pomona_allocator INTERFACE)
if(NOT POMONA_SANITIZERS)
  pkg_check_modules(jemalloc REQUIRED IMPORTED_TARGET jemalloc)
  target_link_libraries(pomona_allocator INTERFACE PkgConfig::jemalloc)
endif()
