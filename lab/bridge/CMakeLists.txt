include(${PROJECT_SOURCE_DIR}/src/port/bpf.cmake)
pomona_add_library(lab_bridge lab_cluster lab_segment)
pomona_embed_bpf(lab_bridge veth_feeder)
