#include "common/cpus.hpp"

#include <gtest/gtest.h>

#include "tests/support/temporary_directory.hpp"

namespace pomona {
namespace {

class CpuQuotaTest : public testing::Test {
 protected:
  void write_file(const std::filesystem::path& path, std::string_view content) const {
    create_directories(root.get_path() / path.parent_path());
    root.write_file(path, content);
  }

  test::TemporaryDirectory root;
};

TEST_F(CpuQuotaTest, IsTheLowestOfTheCgroupAndItsAncestors) {
  write_file("proc/self/cgroup", "1:name=systemd:/other.slice\n0::/voice.slice/pomona.service\n");
  write_file("sys/fs/cgroup/other.slice/cpu.max", "10000 100000\n");
  write_file("sys/fs/cgroup/voice.slice/cpu.max", "max 100000\n");
  EXPECT_EQ(read_cpu_quota(root.get_path()), kUnlimitedCpuQuota);
  write_file("sys/fs/cgroup/voice.slice/pomona.service/cpu.max", "250000 100000\n");
  EXPECT_EQ(read_cpu_quota(root.get_path()), 2.5);
  write_file("sys/fs/cgroup/voice.slice/cpu.max", "400000 100000\n");
  EXPECT_EQ(read_cpu_quota(root.get_path()), 2.5);
  write_file("sys/fs/cgroup/voice.slice/cpu.max", "400000 200000\n");
  EXPECT_EQ(read_cpu_quota(root.get_path()), 2);
}

TEST_F(CpuQuotaTest, IncludesTheRootOfACgroupNamespace) {
  write_file("proc/self/cgroup", "0::/\n");
  write_file("sys/fs/cgroup/cpu.max", "50000 100000\n");
  EXPECT_EQ(read_cpu_quota(root.get_path()), 0.5);
}

TEST_F(CpuQuotaTest, IsUnlimitedWithoutCgroups) { EXPECT_EQ(read_cpu_quota(root.get_path()), kUnlimitedCpuQuota); }

}  // namespace
}  // namespace pomona
