pkg_check_modules(bpf REQUIRED IMPORTED_TARGET libbpf)
find_program(BPF_COMPILER clang-16 REQUIRED)
find_program(BPFTOOL bpftool PATHS /usr/sbin REQUIRED)

# Compiles NAME.bpf.c and embeds it in the libbpf skeleton header NAME.skel.h, for `target` to include.
function(pomona_embed_bpf target name)
  set(source ${CMAKE_CURRENT_SOURCE_DIR}/${name}.bpf.c)
  add_custom_command(OUTPUT ${name}.skel.h DEPENDS ${source}
    COMMAND ${BPF_COMPILER} -target bpf -mcpu=v3 -O2 -g -Wall -Werror -I/usr/include/${CMAKE_LIBRARY_ARCHITECTURE}
      -c ${source} -o ${name}.bpf.o
    COMMAND ${BPFTOOL} gen skeleton ${name}.bpf.o > ${name}.skel.h)
  target_sources(${target} PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/${name}.skel.h)
  target_include_directories(${target} SYSTEM PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
  target_link_libraries(${target} PUBLIC PkgConfig::bpf)
endfunction()
