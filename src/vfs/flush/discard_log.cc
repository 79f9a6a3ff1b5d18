#include "vfs/flush/discard_log.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <ranges>

#include "base/procfs.h"
#include "etcd/etcd_gateway.h"

namespace sparsefs::vfs {
namespace {

using etcd::Json;
using metadata::InodeId;

constexpr size_t kMinRewrittenLineCount = 4096;
constexpr Duration kRetryInterval{1000};

constexpr auto kStoredFacts = std::to_array<std::pair<const char*, bool DiscardFacts::*>>(
    {{"was_written_since", &DiscardFacts::was_written_since},
     {"is_unsynced_close", &DiscardFacts::is_unsynced_close},
     {"has_empty_base", &DiscardFacts::has_empty_base},
     {"has_saved_draft", &DiscardFacts::has_saved_draft},
     {"applies_to_later_processes", &DiscardFacts::applies_to_later_processes},
     {"is_reported_by_close", &DiscardFacts::is_reported_by_close}});

Timestamp decode_time(const Json& json) { return Timestamp(Timestamp::duration(json.get<int64_t>())); }

Json encode_entry(const DiscardEntry& entry, const std::string& boot_id) {
  Json json{{"boot_id", boot_id},
            {"tick_count", entry.death_time.tick_count},
            {"last_process_id", entry.death_time.last_process_id},
            {"informed_processes", entry.informed_processes},
            {"directory", entry.directory_id},
            {"draft_sequence", entry.draft_sequence},
            {"has_unsynced_key", entry.has_unsynced_key},
            {"mtime", entry.mtime.time_since_epoch().count()}};
  if (entry.stored_mtime) json["stored_mtime"] = entry.stored_mtime->time_since_epoch().count();
  for (const auto& [name, member] : kStoredFacts) json[name] = entry.facts.*member;
  return json;
}

DiscardEntry decode_entry(const Json& json, const std::string& boot_id) {
  DiscardEntry entry{.mtime = decode_time(json.at("mtime")),
                     .directory_id = json.at("directory").get<InodeId>(),
                     .draft_sequence = json.at("draft_sequence").get<etcd::Sequence>(),
                     .has_unsynced_key = json.value("has_unsynced_key", false)};
  // Every process of a later boot has started after the discard.
  if (json.at("boot_id").get<std::string>() == boot_id) {
    entry.death_time = {json.at("tick_count").get<uint64_t>(), json.at("last_process_id").get<ProcessId>()};
    json.at("informed_processes").get_to(entry.informed_processes);
  }
  if (json.contains("stored_mtime")) entry.stored_mtime = decode_time(json.at("stored_mtime"));
  for (const auto& [name, member] : kStoredFacts) entry.facts.*member = json.at(name).get<bool>();
  return entry;
}

// The newline comes first, so that it ends an incomplete line.
std::string encode_line(InodeId inode_id, const DiscardLog::Record& record, const std::string& boot_id) {
  Json json{{"inode", inode_id}};
  if (record.entry) json["discard"] = encode_entry(*record.entry, boot_id);
  if (record.dirty_directory_id) json["dirty_directory"] = *record.dirty_directory_id;
  if (record.is_journal) json["is_journal"] = true;
  if (!record.mapped_node_ids.empty()) json["mapped_nodes"] = record.mapped_node_ids;
  if (record.target) {
    json["target"] = {{"directory", record.target->name.parent},
                      {"name", etcd::encode_base64(record.target->name.name)},
                      {"change_time", record.target->change_time.time_since_epoch().count()}};
  }
  return '\n' + json.dump();
}

std::pair<InodeId, DiscardLog::Record> decode_line(const Json& json, const std::string& boot_id) {
  DiscardLog::Record record{.is_journal = json.value("is_journal", false)};
  if (json.contains("discard")) record.entry = decode_entry(json.at("discard"), boot_id);
  if (json.contains("dirty_directory")) record.dirty_directory_id = json.at("dirty_directory").get<InodeId>();
  if (json.contains("mapped_nodes")) json.at("mapped_nodes").get_to(record.mapped_node_ids);
  if (json.contains("target")) {
    const Json& target = json.at("target");
    record.target = {{target.at("directory").get<InodeId>(), etcd::decode_base64(target.at("name").get<std::string>())},
                     decode_time(target.at("change_time"))};
  }
  return {json.at("inode").get<InodeId>(), std::move(record)};
}

bool is_empty(const DiscardLog::Record& record) { return !record.entry && !record.dirty_directory_id; }

// Opens the file each time, because the other process of a handover may have replaced it.
Status append_text(const std::filesystem::path& path, std::string_view text) {
  return TRY(File::open(path, O_WRONLY | O_CREAT | O_APPEND)).write_at(0, as_byte_span(text));
}

}  // namespace

DiscardLog::DiscardLog(std::filesystem::path path)
    : path_(std::move(path)),
      boot_id_(procfs::read_boot_id()),
      reserve_(path_.empty() ? "" : path_.string() + ".reserve") {}

DiscardLog::Records DiscardLog::read_records() {
  Records records;
  const Result<std::string> text = path_.empty() ? std::string() : read_file(path_);
  if (!text && text.error().code != ErrorCode::kNotFound) {
    spdlog::error("no call will report the discards of the previous mount process: {}", text.error().message);
  }
  const auto add_line = [&](std::string_view line) -> std::optional<InodeId> {
    ++line_count_;
    auto decoded =
        etcd::decode_json(line, path_.string(), [&](const Json& json) { return decode_line(json, boot_id_); });
    if (!decoded) {
      spdlog::warn("skipping a line: {}", decoded.error().message);
      return std::nullopt;
    }
    records[decoded->first] = std::move(decoded->second);
    if (is_empty(records[decoded->first])) records.erase(decoded->first);
    return decoded->first;
  };
  const std::string lines = text.value_or("");
  for (const auto line : std::views::split(lines, '\n')) {
    if (!line.empty()) add_line(std::string_view(line));
  }
  logged_ids_ = records | std::views::keys | std::ranges::to<std::set>();
  for (const std::string& line : reserve_.load_lines()) {
    if (const auto inode_id = add_line(line); inode_id && !records.contains(*inode_id))
      cancelled_ids_.insert(*inode_id);
  }
  return records;
}

void DiscardLog::append_record(InodeId inode_id, const Record& record) {
  if (path_.empty()) return;
  ++line_count_;
  const Status status = append_text(path_, encode_line(inode_id, record, boot_id_));
  record_result(status);
  cancelled_ids_.erase(inode_id);
  if (!status) return is_empty(record) ? cancel_logged_record(inode_id) : store_in_reserve(inode_id, record);
  reserve_.erase_line(inode_id);
  if (is_empty(record)) {
    logged_ids_.erase(inode_id);
  } else {
    logged_ids_.insert(inode_id);
  }
}

void DiscardLog::replace_records(const Records& records) {
  if (path_.empty()) return;
  std::string text;
  for (const auto& [inode_id, record] : records) text += encode_line(inode_id, record, boot_id_);
  const std::filesystem::path temporary_path = path_.string() + ".tmp";
  std::error_code error;
  std::filesystem::remove(temporary_path, error);
  Status status = append_text(temporary_path, text);
  if (status && ::rename(temporary_path.c_str(), path_.c_str()) != 0) {
    status = make_system_error("cannot replace " + path_.string());
  }
  reserve_.load_lines();  // The other process of a handover may have changed them.
  if (status) {
    reserve_.erase_all_lines();
    logged_ids_ = records | std::views::keys | std::ranges::to<std::set>();
    cancelled_ids_.clear();
    has_reserve_failed_ = false;
    line_count_ = records.size();
    retry_time_.reset();
  } else if (retry_time_) {
    retry_time_ = make_deadline(kRetryInterval);
  }
  record_result(status);
}

bool DiscardLog::needs_rewrite(size_t record_count) const {
  if (retry_time_) return SteadyClock::now() >= *retry_time_;
  return line_count_ > std::max(kMinRewrittenLineCount, 2 * record_count);
}

void DiscardLog::set_failure_callback(std::function<void()> on_failure) {
  on_failure_ = std::move(on_failure);
  if (on_failure_ && retry_time_) on_failure_();
}

void DiscardLog::store_in_reserve(InodeId inode_id, const Record& record) {
  std::string line = encode_line(inode_id, record, boot_id_);
  if (line.size() > ReserveFile::kMaxLineLength) {
    // The next process takes a dirty file for a discard that has been reported to no process.
    const InodeId directory_id = record.entry ? record.entry->directory_id : record.dirty_directory_id.value_or(0);
    line = encode_line(inode_id, {.dirty_directory_id = directory_id}, boot_id_);
  }
  Status status = reserve_.put_line(inode_id, line);
  // A needless error is better than a missing one.
  if (has_error_code(status, ErrorCode::kNoSpace) && !cancelled_ids_.empty()) {
    reserve_.erase_line(cancelled_ids_.extract(cancelled_ids_.begin()).value());
    status = reserve_.put_line(inode_id, line);
  }
  if (!status && !std::exchange(has_reserve_failed_, true)) {
    spdlog::error("a restart of this mount may forget which writes it has discarded: {}", status.error().message);
  }
}

void DiscardLog::cancel_logged_record(InodeId inode_id) {
  if (logged_ids_.contains(inode_id) && reserve_.put_line(inode_id, encode_line(inode_id, {}, boot_id_))) {
    cancelled_ids_.insert(inode_id);
  } else {
    reserve_.erase_line(inode_id);
  }
}

void DiscardLog::record_result(const Status& status) {
  if (status || retry_time_) return;
  if (on_failure_) on_failure_();
  retry_time_ = make_deadline(kRetryInterval);
  spdlog::error("cannot write the discard log: {}", status.error().message);
}

}  // namespace sparsefs::vfs
