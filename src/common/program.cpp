#include "common/program.hpp"

#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cstring>
#include <filesystem>
#include <memory>

namespace pomona {

Result<bool> run_program(const std::string& program, std::vector<std::string> arguments, std::string* output) {
  const std::filesystem::path sibling = std::filesystem::read_symlink("/proc/self/exe").replace_filename(program);
  std::string path = std::filesystem::exists(sibling) ? sibling.string() : program;
  std::vector<char*> pointers{path.data()};
  for (std::string& argument : arguments) pointers.push_back(argument.data());
  pointers.push_back(nullptr);

  const std::unique_ptr<std::FILE, int (*)(std::FILE*)> file(output != nullptr ? std::tmpfile() : nullptr, std::fclose);
  if (output != nullptr && !file) return make_error("cannot create a temporary file: {}", std::strerror(errno));
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  for (const int descriptor : {STDOUT_FILENO, STDERR_FILENO}) {
    if (file) posix_spawn_file_actions_adddup2(&actions, fileno(file.get()), descriptor);
  }
  pid_t pid = 0;
  const int error = posix_spawnp(&pid, path.c_str(), &actions, nullptr, pointers.data(), environ);
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0) return make_error("cannot run {}: {}", program, std::strerror(error));
  int status = 0;
  const bool has_succeeded = waitpid(pid, &status, 0) == pid && status == 0;
  if (file) {
    std::rewind(file.get());
    for (int character = 0; (character = std::fgetc(file.get())) != EOF;)
      output->push_back(static_cast<char>(character));
  }
  return has_succeeded;
}

}  // namespace pomona
