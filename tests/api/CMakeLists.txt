pomona_add_test(api_test pomona_api pomona_control pomona_net)
pomona_add_fuzzer(call_json_fuzzer pomona_api)
pomona_add_fuzzer(http_request_fuzzer pomona_api pomona_control)

add_executable(api_example_server example_server.cpp)
target_link_libraries(api_example_server PRIVATE pomona_api pomona_control)
add_test(NAME api_openapi_and_status_page
  COMMAND /usr/bin/python3 -B -m pytest -q -rs -p no:cacheprovider ${CMAKE_CURRENT_SOURCE_DIR})
set_tests_properties(api_openapi_and_status_page PROPERTIES
  ENVIRONMENT API_EXAMPLE_SERVER=$<TARGET_FILE:api_example_server>)
