pkg_check_modules(bpf REQUIRED IMPORTED_TARGET libbpf)
find_program(BPF_COMPILER clang-16 REQUIRED)
find_program(BPFTOOL bpftool PATHS /usr/sbin REQUIRED)

# Compiles NAME.bpf.c or NAME.bpf.cc (freestanding C++) and embeds it in the libbpf skeleton header NAME.skel.h, for
# `target` to include.
function(pomona_embed_bpf target name)
  file(GLOB source ${name}.bpf.c ${name}.bpf.cc)
  if(source MATCHES "\\.cc$")
    set(language_options -std=c++20 -ffreestanding -fno-exceptions -fno-autolink -fno-strict-aliasing)
  endif()
  add_custom_command(OUTPUT ${name}.skel.h DEPENDS ${source} DEPFILE ${name}.d
    COMMAND ${BPF_COMPILER} -target bpf -mcpu=v3 -O2 -g -Wall -Werror -I/usr/include/${CMAKE_LIBRARY_ARCHITECTURE}
      ${language_options} -I${PROJECT_SOURCE_DIR}/src -I${PROJECT_SOURCE_DIR} -MD -MF ${name}.d -MT ${name}.skel.h
      -c ${source} -o ${name}.bpf.o
    COMMAND ${BPFTOOL} gen skeleton ${name}.bpf.o > ${name}.skel.h)
  target_sources(${target} PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/${name}.skel.h)
  target_include_directories(${target} SYSTEM PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
  target_link_libraries(${target} PUBLIC PkgConfig::bpf)
endfunction()
