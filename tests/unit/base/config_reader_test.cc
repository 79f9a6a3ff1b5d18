#include "base/config_reader.h"

#include <gtest/gtest.h>

namespace sparsefs {
namespace {

using namespace std::chrono_literals;

struct TestOptions {
  uint64_t size = 1;
  uint64_t count = 1;
  Duration timeout = 1s;
  bool is_enabled = false;
  std::filesystem::path path;
  std::vector<std::string> names;
};

Result<TestOptions> parse_options(std::string_view text, const std::vector<std::string>& overrides = {}) {
  ConfigReader reader = TRY(ConfigReader::parse(text, "/etc/test.toml", overrides));
  TestOptions options;
  reader.read_byte_size("test.size", options.size, 1, 8 * kGiB);
  reader.read_integer("test.count", options.count, 1, 9);
  reader.read_duration("test.timeout", options.timeout, 1ms, 1h);
  reader.read_boolean("test.enabled", options.is_enabled);
  reader.read_path("test.path", options.path);
  reader.read_string_list("test.names", options.names);
  TRY(reader.finish());
  return options;
}

TEST(ConfigTest, ParsesByteSizes) {
  for (const char* text : {"4GiB", "4 gib", " 4 G ", "4Gi", "4096MiB", "4294967296", "0.00390625TiB"}) {
    EXPECT_EQ(parse_byte_size(text).value(), 4 * kGiB) << text;
  }
  EXPECT_EQ(parse_byte_size("4GB").value(), 4'000'000'000u);
  for (const char* text : {"", "GiB", "-1", "4 GiBs", "1,5GiB", "1.2.3", "1e3", "99999999PiB"}) {
    EXPECT_FALSE(parse_byte_size(text)) << text;
  }
}

TEST(ConfigTest, ParsesDurations) {
  for (const char* text : {"5m", "300 s", "300", "300000ms", "5 Minutes"}) {
    EXPECT_EQ(parse_duration(text).value(), 5min) << text;
  }
  for (const char* text : {"", "soon", "-5s", "5m30s", "999999999d"}) EXPECT_FALSE(parse_duration(text)) << text;
}

TEST(ConfigTest, AcceptsByteOrderMarkCarriageReturnsAndUnquotedQuantities) {
  const TestOptions options =
      parse_options("\xef\xbb\xbf[test]\r\nsize = 4 gib # note\r\ntimeout=5m\r\ncount = \"3\"\r\npath = 'a b'").value();
  EXPECT_EQ(options.size, 4 * kGiB);
  EXPECT_EQ(options.timeout, 5min);
  EXPECT_EQ(options.count, 3u);
  EXPECT_EQ(options.path, "/etc/a b");
}

TEST(ConfigTest, RewrittenFileKeepsTheDigitsOfANumber) {
  for (const std::string name : {"2024.10", "2024.11", "0.0001", "0x10", "7"}) {
    const std::string text = ConfigReader::parse("[test]\ncount = 8.0\npath = " + name, "file").value().format_toml();
    EXPECT_EQ(parse_options(text).value().path, "/etc/" + name);
    EXPECT_EQ(parse_options(text).value().count, 8u);
  }
  EXPECT_EQ(parse_options("test.path = 2024.1099999999999").value().path, "/etc/2024.11");
}

TEST(ConfigTest, UnquotedNumberKeepsItsDigits) {
  for (const std::string name : {"2024.10", "0x10", "1e2", "1_000", "7"}) {
    EXPECT_EQ(parse_options(std::format("\xef\xbb\xbf"
                                        "test.path = {} # é\r\n",
                                        name))
                  .value()
                  .path,
              "/etc/" + name);
  }
  EXPECT_EQ(parse_options("\ntest = {names = ['é'], path = 1.10}").value().path, "/etc/1.10");
  EXPECT_EQ(parse_options("test.count = 0x5").value().count, 5u);
  EXPECT_EQ(parse_options("test.count = 8.0").value().count, 8u);
}

TEST(ConfigTest, OverridesReplaceValuesOfEveryType) {
  const TestOptions options = parse_options("test.count = 2", {"test.count=5", "test.enabled=true",
                                                               "test.path=/a=\"b\xff", R"(test.names=["x", "y"])"})
                                  .value();
  EXPECT_EQ(options.count, 5u);
  EXPECT_TRUE(options.is_enabled);
  EXPECT_EQ(options.path, "/a=\"b\xff");
  EXPECT_EQ(options.names, (std::vector<std::string>{"x", "y"}));
  EXPECT_FALSE(parse_options("", {"count"}));
}

TEST(ConfigTest, ErrorsNameTheLineAndTheKey) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"[test]\nsiez = 1", "test.toml:2: test.siez: unknown key (did you mean test.size?)"},
      {"size = 1", "test.toml:1: size: unknown key (did you mean test.size?)"},
      {"\"test.size\" = 1", "test.toml:1: test.size: unknown key"},
      {"[test]\nsize = 9GiB", "test.toml:2: test.size: '9GiB' is outside the range 1 B to 8.0 GiB"},
      {"[test]\ncount = -1", "test.toml:2: test.count: '-1' is not an integer from 1 to 9"},
      {"[test]\nenabled = \"maybe\"", "test.enabled: 'maybe' is not true or false"},
      {"[test]\nnames = [1]", "test.names: expected a list of strings"},
      {"[test]\ntimeout = [1]", "test.timeout: expected a single"},
      {"[test]\n\npath = /a", "test.toml:3: "},
      {"\xff\xfe[", "UTF-16"}};
  for (const auto& [text, expected] : cases) {
    const auto options = parse_options(text);
    ASSERT_FALSE(options) << text;
    EXPECT_TRUE(options.error().message.contains(expected)) << options.error().message;
  }
}

TEST(ConfigSyntaxTest, MalformedTableHeaderIsAnError) {
  for (const char* text : {"[.mount]\n", "[=]\n", "[mount.]\n"})
    EXPECT_FALSE(ConfigReader::parse(text, "a.toml")) << text;
}

}  // namespace
}  // namespace sparsefs
