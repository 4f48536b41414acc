pomona_add_library(lab_cli lab_orchestrator lab_bridge lab_engine lab_border)
pomona_add_program(pomona-lab lab_cli CLI11::CLI11)
target_compile_definitions(pomona-lab PRIVATE POMONA_VERSION="${PROJECT_VERSION}")
