#include "effects/class_loading/linux/library/class_file.h"

#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include <map>

#include "effects/class_loading/canary_class.h"
#include "effects/class_loading/linux/library/class_policy.h"
#include "effects/class_loading/linux/library/class_stub.h"

namespace tocsin::hooks {
namespace {

using testing::ElementsAre;
using testing::Field;
using testing::HasSubstr;

TEST(ClassFile, reads_a_padded_canary) {
  const std::string bytes = write_canary_class(
      {.name = "a.Canary", .text = "token", .interface_names = {"a/Plugin"}, .min_bytes = 900});
  EXPECT_EQ(bytes.size(), 900);
  const ClassFile file = parse_class_file(bytes).value();
  EXPECT_EQ(file.name, "a/Canary");
  EXPECT_THAT(file.supertypes, ElementsAre("java/lang/Object", "a/Plugin"));
  EXPECT_THAT(file.methods.at(0).references,
              ElementsAre(Field(&Reference::name, "token"), Field(&Reference::name, "report")));
}

RC_GTEST_PROP(ClassFile, accepts_any_damage, ()) {
  std::string bytes = write_canary_class({"Canary", "token", CanaryTrigger::Instantiation});
  RC_ASSERT(
      !parse_class_file(bytes.substr(0, *rc::gen::inRange<std::size_t>(0, bytes.size() - 2))));
  for (const char value : *rc::gen::arbitrary<std::string>())
    bytes[*rc::gen::resize(100, rc::gen::inRange<std::size_t>(0, bytes.size()))] = value;
  if (const auto file = parse_class_file(bytes)) {
    std::ignore = is_inert_class(*file, ClassUse::Any, [](const std::string&) { return nullptr; });
  }
}

TEST(ClassStub, serves_the_requested_host_as_a_class_or_an_archive) {
  const CanaryClass canary{.name = "a.Report"};
  const std::string response =
      answer_class_request("GET /a/Report.class HTTP/1.1\r\nHost: depot:81\r\n\r\n", canary);
  EXPECT_THAT(parse_class_file(response.substr(response.find("\r\n\r\n") + 4)).value().strings,
              ElementsAre("http://depot:81"));
  EXPECT_THAT(answer_class_request("GET /a.jar HTTP/1.1\r\nHost: depot\r\n\r\n", canary),
              HasSubstr("\r\n\r\nPK"));
  EXPECT_EQ(answer_class_request("\x16\x03\x01", canary), "");
}

class ClassPolicy : public testing::Test {
 protected:
  const LocatedClass& add_class(ClassFile file, std::string code_source = "service.jar") {
    if (file.supertypes.empty()) file.supertypes = {"java/lang/Object"};
    const std::string name = file.name;
    return *(classes_[name] = std::make_shared<LocatedClass>(
                 LocatedClass{std::move(file), std::move(code_source)}));
  }
  static ClassMethod make_method(std::string name, std::string owner, std::string callee) {
    return {std::move(name),
            "()V",
            false,
            {{ReferenceKind::Call, 0, std::move(owner), std::move(callee), "()V"}}};
  }
  static ClassMethod make_effect(std::string name) {
    return make_method(std::move(name), "java/nio/file/Files", "write");
  }
  bool admits_class(const std::string& name, ClassUse use = ClassUse::Deserialisation) {
    const ClassFinder find_class = [this](const std::string& key) { return classes_[key]; };
    const ClassMethod reader{"read", "()V", false, {{ReferenceKind::TypeTest, 0, "Order"}}};
    policy_.add_caller(add_class({.name = "Server", .methods = {reader}}), find_class);
    return policy_.admits_class(name, use, find_class);
  }

 private:
  std::map<std::string, std::shared_ptr<const LocatedClass>> classes_;
  SitePolicy policy_;
};

TEST_F(ClassPolicy, admits_expected_types_with_their_subtypes_and_fields) {
  add_class({.name = "Order", .field_types = {"Item"}});
  add_class({.name = "Refund", .supertypes = {"Order"}, .methods = {make_effect("readObject")}});
  add_class({.name = "Item", .methods = {make_effect("readObject")}});
  add_class({.name = "Other", .methods = {make_effect("readObject")}});
  EXPECT_TRUE(admits_class("Refund"));
  EXPECT_TRUE(admits_class("Item"));
  EXPECT_FALSE(admits_class("Other"));
}

TEST_F(ClassPolicy, follows_calls_and_superclasses) {
  add_class(
      {.name = "Helper", .methods = {make_effect("run"), make_method("spin", "Helper", "spin")}});
  add_class({.name = "Caller", .methods = {make_method("hashCode", "Helper", "run")}});
  add_class({.name = "Child", .supertypes = {"Caller"}});
  add_class({.name = "Loop", .methods = {make_method("readObject", "Helper", "spin")}});
  EXPECT_FALSE(admits_class("Caller"));
  EXPECT_FALSE(admits_class("Child"));
  EXPECT_TRUE(admits_class("Loop"));
}

TEST_F(ClassPolicy, tests_every_method_of_a_library_class) {
  add_class({.name = "Own", .methods = {make_effect("save")}});
  add_class({.name = "Foreign", .methods = {make_effect("save")}}, "library.jar");
  add_class({.name = "Bean", .methods = {make_effect("setPath")}});
  EXPECT_TRUE(admits_class("Own"));
  EXPECT_FALSE(admits_class("Foreign"));
  EXPECT_FALSE(admits_class("Bean", ClassUse::Construction));
}

}  // namespace
}  // namespace tocsin::hooks
