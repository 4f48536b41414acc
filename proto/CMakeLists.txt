# Builds NAME.proto into the library pomona_NAME_proto, whose header is "proto/NAME.pb.h".
file(GLOB schemas CONFIGURE_DEPENDS *.proto)
foreach(schema IN LISTS schemas)
  cmake_path(GET schema STEM name)
  add_custom_command(OUTPUT ${name}.pb.cc ${name}.pb.h DEPENDS ${schema}
    COMMAND protobuf::protoc --proto_path=${PROJECT_SOURCE_DIR} --cpp_out=${PROJECT_BINARY_DIR} ${schema})
  add_library(pomona_${name}_proto STATIC ${name}.pb.cc)
  target_include_directories(pomona_${name}_proto SYSTEM PUBLIC ${PROJECT_BINARY_DIR})
  file(STRINGS ${schema} imports REGEX "^import \"proto/")
  list(TRANSFORM imports REPLACE "^import \"proto/([a-z_]+)\\.proto.*" "pomona_\\1_proto")
  target_link_libraries(pomona_${name}_proto PUBLIC protobuf::libprotobuf ${imports})
endforeach()
