# Each function takes a target name followed by the libraries to link.

# Builds a static library from the .cpp files below the current directory, except main.cpp.
function(pomona_add_library name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
  list(FILTER sources EXCLUDE REGEX "/main\\.cpp$")
  set(scope PUBLIC)
  if(sources)
    add_library(${name} STATIC ${sources})
  else()
    add_library(${name} INTERFACE)
    set(scope INTERFACE)
  endif()
  target_include_directories(${name} ${scope} ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR})
  target_link_libraries(${name} ${scope} ${ARGN})
endfunction()

# Builds main.cpp of the current directory into bin/.
function(pomona_add_program name)
  add_executable(${name} main.cpp)
  target_link_libraries(${name} PRIVATE ${ARGN})
  set_target_properties(${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
endfunction()

# Builds one GoogleTest program from the *_test.cpp files of the current directory. With SHARDS N, CTest runs it as N
# tests, which can run in parallel.
function(pomona_add_test name)
  cmake_parse_arguments(argument "" SHARDS "" ${ARGN})
  file(GLOB sources CONFIGURE_DEPENDS *_test.cpp)
  add_executable(${name} ${sources})
  target_link_libraries(${name} PRIVATE ${argument_UNPARSED_ARGUMENTS} GTest::gmock GTest::gtest_main)
  if(NOT argument_SHARDS)
    add_test(NAME ${name} COMMAND ${name} --gtest_brief=1 WORKING_DIRECTORY ${PROJECT_SOURCE_DIR})
    return()
  endif()
  math(EXPR last_index "${argument_SHARDS} - 1")
  foreach(index RANGE ${last_index})
    add_test(NAME ${name}_${index} COMMAND ${name} --gtest_brief=1 WORKING_DIRECTORY ${PROJECT_SOURCE_DIR})
    set_tests_properties(${name}_${index} PROPERTIES
      ENVIRONMENT "GTEST_TOTAL_SHARDS=${argument_SHARDS};GTEST_SHARD_INDEX=${index}")
  endforeach()
endfunction()

# Builds NAME.cpp into fuzz/ with libFuzzer. Without POMONA_FUZZ it is only compiled, so that it stays current.
add_custom_target(fuzzers)
function(pomona_add_fuzzer name)
  if(POMONA_FUZZ)
    add_executable(${name} ${name}.cpp)
    target_link_options(${name} PRIVATE -fsanitize=fuzzer)
    set_target_properties(${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/fuzz)
  else()
    add_library(${name} OBJECT ${name}.cpp)
  endif()
  target_link_libraries(${name} PRIVATE ${ARGN})
  add_dependencies(fuzzers ${name})
endfunction()
