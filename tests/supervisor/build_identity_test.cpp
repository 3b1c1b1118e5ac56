#include "tests/supervisor/supervised_service.h"

namespace tocsin {
namespace {

// A copy of the fixture service and its configuration in a directory of their own.
struct Installation {
  explicit Installation(const std::string& option = "size=1") {
    std::filesystem::copy_file(kFixtureService, program);
    const Path configuration = directory.get_path() / "service.conf";
    require_value(write_file(configuration, option + " log=" + program + ".log"));
    settings.command.push_back(configuration);
  }

  [[nodiscard]] BuildId read_build_id() const {
    return SupervisedService(settings).wait_for_start().build_id;
  }

  const TemporaryDirectory directory;
  const std::string program = directory.get_path() / "service";
  SupervisorSettings settings = make_fixture_settings("single", program);
};

TEST(BuildIdentityTest, is_equal_across_ports_and_directories) {
  EXPECT_EQ(Installation().read_build_id(), Installation().read_build_id());
}

TEST(BuildIdentityTest, depends_on_configuration_and_arguments) {
  Installation installation;
  const BuildId original = installation.read_build_id();
  EXPECT_NE(Installation("size=2").read_build_id(), original);
  installation.settings.command.emplace_back("--size=2");
  EXPECT_NE(installation.read_build_id(), original);
}

TEST(BuildIdentityTest, follows_a_patch_and_a_rollback_only_when_the_service_restarts) {
  const Installation installation;
  SupervisedService service(installation.settings);
  const RunningService original = service.wait_for_start();
  const auto install_program = [&](const std::string& source) {
    require_value(
        write_file_atomically(installation.program, require_value(read_file(source)), 0755));
  };

  install_program(kStaticFixtureService);  // It ignores the dlopen command.
  EXPECT_EQ(FixturePool(original.replica_spec).run_command("dlopen absent"), "failed");
  service.client->restart_service();
  const RunningService patched = service.wait_for_start(1);
  EXPECT_NE(patched.build_id, original.build_id);
  EXPECT_EQ(FixturePool(patched.replica_spec).run_command("dlopen absent"), "ok");

  install_program(kFixtureService);
  service.client->restart_service();
  EXPECT_EQ(service.wait_for_start(2).build_id, original.build_id);
}

TEST(BuildIdentityTest, follows_an_edit_of_the_configuration_at_the_next_restart) {
  const Installation installation;
  SupervisedService service(installation.settings);
  const BuildId original = service.wait_for_start().build_id;
  const std::string configuration = installation.settings.command.back();
  require_value(write_file(configuration, "edited"));
  service.client->restart_service();
  const RunningService restarted = service.wait_for_start(1);
  EXPECT_NE(restarted.build_id, original);
  EXPECT_EQ(FixturePool(restarted.replica_spec).run_command("read " + configuration), "edited");
}

TEST(BuildIdentityTest, includes_a_library_that_is_loaded_late_even_after_a_restart) {
  SupervisedService service(make_fixture_settings());
  EXPECT_EQ(service.run_command("dlopen libseccomp.so.2"), "ok");
  const RunningService extended = service.wait_for_start(1);
  EXPECT_NE(extended.build_id, service.starts[0].build_id);
  EXPECT_EQ(FixturePool(extended.replica_spec).run_command("dlopen libseccomp.so.2"), "ok");
  service.client->restart_service();
  EXPECT_EQ(service.wait_for_start(2).build_id, extended.build_id);
}

TEST(BuildIdentityTest,
     excludes_an_uploaded_library_even_after_an_operator_has_restarted_the_service) {
  const TemporaryDirectory directory;
  SupervisedService service(make_fixture_settings());
  const BuildId build_id = service.wait_for_start().build_id;
  const std::string upload = directory.get_path() / "libupload.so";
  std::filesystem::copy_file(kSampleLibrary, upload);
  EXPECT_EQ(service.run_command("dlopen " + upload), "ok");
  service.run_command("abort");
  EXPECT_EQ(service.wait_for_start(1).build_id, build_id);
  EXPECT_EQ(service.run_command("dlopen " + upload), "ok");
  service.client->update_replica_settings({.requested_libraries = {upload}});
  const RunningService requested = service.wait_for_start(2);
  EXPECT_EQ(requested.build_id, build_id);
  EXPECT_EQ(FixturePool(requested.replica_spec).run_command("dlopen " + upload), "failed");

  service.run_command("exit 1");
  EXPECT_EQ(service.wait_for_start(3).build_id, build_id);

  service.client->restart_service();
  EXPECT_FALSE(ReplicaSpec(service.wait_for_start(4).replica_spec).files.contains(upload));
}

TEST(BuildIdentityTest, data_argument_is_no_part_of_the_build) {
  const TemporaryDirectory directory;
  const std::string records = directory.get_path() / "records.yaml";
  require_value(write_file(records, "empty"));
  SupervisorSettings settings = make_fixture_settings();
  settings.command.push_back(records);
  SupervisedService service(settings);
  const BuildId build_id = service.wait_for_start().build_id;
  service.run_command("write " + records);
  ASSERT_EQ(read_file(records), "marker");
  service.run_command("abort");
  const RunningService restarted = service.wait_for_start(1);
  EXPECT_EQ(restarted.build_id, build_id);
  EXPECT_EQ(FixturePool(restarted.replica_spec).run_command("read " + records), "failed");
}

TEST(BuildIdentityTest, excludes_libc_runtime_files_which_replicas_have_before_their_first_use) {
  SupervisedService service(make_fixture_settings());
  const RunningService original = service.wait_for_start();
  FixturePool pool(original.replica_spec);
  EXPECT_EQ(pool.run_command("iconv EUC-JP"), "ok");  // Its module links a second library.
  for (const char* command : {"iconv ISO-8859-1//TRANSLIT", "setlocale C.utf8", "getpwnam root",
                              "getservbyname http", "tzset Asia/Tokyo", "read /etc/localtime"}) {
    EXPECT_EQ(pool.run_command(command), service.run_command(command)) << command;
  }
  for (const char* path : {"/etc/shadow", "/etc/resolv.conf"})
    EXPECT_FALSE(ReplicaSpec(original.replica_spec).files.contains(path)) << path;
  EXPECT_EQ(service.wait_for_start(1).build_id, original.build_id);
}

}  // namespace
}  // namespace tocsin
