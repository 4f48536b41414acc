cmake_minimum_required(VERSION 3.25)
project(pomona VERSION 0.3.0 DESCRIPTION "Highly available voice relay" LANGUAGES C CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(POMONA_SANITIZERS "" CACHE STRING "Value for -fsanitize, such as address,undefined or thread")
option(POMONA_FUZZ "Link the fuzz targets with libFuzzer (requires Clang)" OFF)

add_compile_options(-Wall -Wextra -Werror -Wno-missing-field-initializers -g1)
# GCC 12 reports false positives for these inside libstdc++ and Boost at -O2 and above.
add_compile_options("$<$<CXX_COMPILER_ID:GNU>:-Wno-restrict;-Wno-maybe-uninitialized;-Wno-stringop-overread;-Wno-tsan>")
add_link_options(-fuse-ld=mold)
# Debian's libspdlog exports a copy of fmt's formatter that aborts on invalid UTF-8, so libfmt must be loaded first.
add_link_options("LINKER:--push-state,--no-as-needed,-lfmt,--pop-state")
if(POMONA_SANITIZERS)
  add_compile_options(-fsanitize=${POMONA_SANITIZERS} -fno-sanitize-recover=all -fno-omit-frame-pointer)
  add_link_options(-fsanitize=${POMONA_SANITIZERS})
endif()
if(POMONA_FUZZ)
  add_compile_options(-fsanitize=fuzzer-no-link)
endif()

enable_testing()
include(cmake/dependencies.cmake)
include(cmake/targets.cmake)

file(GLOB module_lists CONFIGURE_DEPENDS
  proto/CMakeLists.txt src/*/CMakeLists.txt lab/*/CMakeLists.txt tests/*/CMakeLists.txt
  models/CMakeLists.txt benchmarks/*/CMakeLists.txt packaging/CMakeLists.txt)
foreach(module_list IN LISTS module_lists)
  cmake_path(GET module_list PARENT_PATH module_directory)
  add_subdirectory(${module_directory})
endforeach()
