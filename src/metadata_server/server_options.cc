#include <set>

#include "metadata_server/supervisor.h"
#include "net/socket.h"

namespace sparsefs::metadata_server {
namespace {

std::vector<MemberAddress> parse_members(ConfigReader& reader) {
  std::vector<std::string> items;
  reader.read_string_list("meta_node.members", items);
  std::vector<MemberAddress> members;
  std::set<std::string> seen;
  for (const std::string& item : items) {
    const size_t separator = item.find('=');
    const MemberAddress member{item.substr(0, separator), item.substr(separator + 1)};
    if (separator == std::string::npos || separator == 0 || item.contains(',') ||
        !net::parse_address(member.peer_address)) {
      reader.reject("meta_node.members", std::format("\"{}\" is not of the form name=host:port", item));
    } else if (!seen.insert(member.name).second || !seen.insert(member.peer_address).second) {
      reader.reject("meta_node.members", std::format("\"{}\" repeats a name or an address", item));
    }
    members.push_back(member);
  }
  return members;
}

}  // namespace

MetadataServerOptions MetadataServerOptions::parse(ConfigReader& reader) {
  using std::chrono::hours;
  using std::chrono::seconds;
  MetadataServerOptions options;
  reader.read_string("meta_node.name", options.name);
  reader.read_path("meta_node.data_directory", options.data_directory);
  net::read_address(reader, "meta_node.client_address", options.client_address);
  net::read_address(reader, "meta_node.peer_address", options.peer_address);
  reader.read_string("meta_node.listen_host", options.listen_host);
  reader.read_integer("meta_node.log_port", options.log_port, 0, UINT16_MAX);
  options.members = parse_members(reader);
  reader.read_path("meta_node.etcd_program", options.etcd_program);
  reader.read_duration("meta_node.election_timeout", options.election_timeout, Duration(500), seconds(50));
  reader.read_duration("meta_node.compaction_retention", options.compaction_retention, seconds(1), hours(24));
  reader.read_duration("meta_node.defragmentation_interval", options.defragmentation_interval, seconds(1), hours(168));
  reader.read_duration("meta_node.consistency_check_interval", options.consistency_check_interval, seconds(1),
                       hours(24));
  reader.read_byte_size("meta_node.defragmentation_threshold", options.defragmentation_threshold, kMiB, 64 * kGiB);
  reader.read_byte_size("meta_node.quota", options.quota, kMiB, 64 * kGiB);
  reader.read_integer("meta_node.snapshot_count", options.snapshot_count, 10, 1000000);
  return options;
}

}  // namespace sparsefs::metadata_server
