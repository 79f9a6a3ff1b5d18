#include "model/scenario.h"

#include <fcntl.h>

#include "model/call_generator.h"
#include "support/etcd_fixture.h"

namespace sparsefs::model {
namespace {

constexpr size_t kActionCount = 120;
constexpr std::array kOutageNames{"no outage",           "store down",        "store full",    "metadata down",
                                  "commit request lost", "commit reply lost", "commit delayed"};

class Scenario {
 public:
  Scenario(uint64_t seed, ScenarioResult& result, std::string& trace)
      : random_(seed), settings_(draw_settings(random_)), result_(result), trace_(trace) {
    add_trace(describe_settings(settings_));
    for (size_t index = 0; index < settings_.file_count; ++index) {
      const std::string name = std::format("file-{}", index);
      const metadata::EntryName entry{metadata::kRootInodeId, name};
      files_.push_back({name, unwrap(directory_tree_->create(entry, {.mode = S_IFREG | 0644}, make_context())).id});
    }
    for (size_t index = 0; index < settings_.host_count; ++index) {
      links_.push_back(std::make_unique<FaultyLink>(cluster_, random_.draw_below(UINT64_MAX)));
      hosts_.push_back(std::make_unique<CheckedHost>(context_, *links_.back(), index, settings_.host));
      links_.back()->exchange_faults(settings_.faults);
    }
  }

  void run_actions() {
    size_t host_index = 0;
    for (size_t count = 0; count < kActionCount; ++count) {
      if (random_.draw_percent(12)) host_index = random_.draw_below(hosts_.size());
      const uint64_t kind = random_.draw_below(100);
      if (kind < 6) {
        run_maintenance();
      } else if (kind < 20 && settings_.host.has_faults) {
        inject_fault(host_index);
      } else if (kind == 99) {
        restart_host(host_index);
      } else {
        make_generator(host_index).run_random_call();
      }
      check_drafts();
      // Most calls fail at once in an outage, so a long one would explore little.
      if (links_[host_index]->has_outage() && random_.draw_percent(12)) set_outage(host_index, Outage::kNone);
    }
    end_scenario();
  }

 private:
  CallGenerator make_generator(size_t host_index) { return {random_, settings_, files_, *hosts_[host_index]}; }

  void add_trace(const std::string& line) { trace_ += line + '\n'; }

  void begin_step(const std::string& description) { add_trace(std::format("{} {}", ++step_, description)); }

  void run_maintenance() {
    if (random_.draw_percent(12)) return replace_history();
    if (random_.draw_percent(75)) return collect_garbage();
    const CheckedFile& file = files_[random_.draw_below(files_.size())];
    const uint64_t length = 64 * settings_.unit_size;
    begin_step("compaction of " + file.name);
    cluster_.compact_head(file.inode_id, {random_.draw_below(2) * length, length});
  }

  // Leaves only pins to protect what the open files need.
  void replace_history() {
    CallGenerator generator = make_generator(random_.draw_below(hosts_.size()));
    for (CheckedFile& file : files_) {
      for (size_t count = 0; count < settings_.retention.keep_revisions; ++count)
        generator.save_file(file, O_WRONLY | O_TRUNC);
    }
    wait_for_background_work();
    collect_garbage();
    for (size_t index = 0; index < hosts_.size(); ++index) make_generator(index).read_files();
  }

  void wait_for_background_work() {
    begin_step("background work runs");
    std::this_thread::sleep_for(Duration(60));  // Past the periods of the sealer and of the release of pins.
  }

  void collect_garbage() {
    begin_step("collection");
    for (CheckedFile& file : files_) file.head.permit_trimming();
    cluster_.collect_garbage(settings_.retention);
    for (const CheckedFile& file : files_) {
      const auto history = unwrap(directory_tree_->list_history(file.inode_id, make_context()));
      check_commits();
      for (const metadata::HistoryEntry& entry : history) {
        require_rule(cluster_.read_revision(entry.head.revision) == revisions_.at(entry.head.sequence), "retained",
                     std::format("commit {} is in the history, but has lost its contents", entry.head.sequence));
      }
      const metadata::Head head = unwrap(directory_tree_->get_inode(file.inode_id, make_context())).head;
      file.head.check_head(unwrap(cluster_.read_revision(head.revision)), head.is_synced);
    }
  }

  void inject_fault(size_t host_index) {
    const std::string host_name = format_host_name(host_index);
    const uint64_t kind = random_.draw_below(100);
    if (kind < 40) {
      set_outage(host_index, static_cast<Outage>(random_.draw_between(1, kOutageNames.size() - 1)));
    } else if (kind < 55) {
      set_outage(host_index, Outage::kNone);
    } else if (kind < 78) {
      deliver_delayed_requests(random_.draw_below(links_.size()), random_.draw_between(1, 4));
    } else if (kind < 86) {
      overtake_failed_commit(host_index);
    } else if (kind < 91) {
      begin_step(host_name + " is fenced");
      hosts_[host_index]->record_fencing();
      cluster_.fence_host(host_name);
    } else if (kind < 95) {
      begin_step(host_name + ": barriers fail");
      hosts_[host_index]->get_kernel().fails_barriers = true;
    } else {
      wait_for_background_work();
    }
  }

  void set_outage(size_t host_index, Outage outage) {
    begin_step(std::format("{}: {}", format_host_name(host_index), kOutageNames[std::to_underlying(outage)]));
    LinkFaults faults = settings_.faults;
    faults.outage = outage;
    links_[host_index]->exchange_faults(faults);
    hosts_[host_index]->get_kernel().fails_barriers = false;
  }

  void deliver_delayed_requests(size_t host_index, size_t max_count) {
    begin_step(std::format("delayed requests of {} arrive", format_host_name(host_index)));
    for (size_t count = 0; count < max_count; ++count) {
      if (!links_[host_index]->deliver_delayed_request(/*prefers_commit=*/random_.draw_percent(70))) break;
    }
    check_commits();
  }

  // Independent draws would rarely put these in order.
  void overtake_failed_commit(size_t host_index) {
    set_outage(host_index, random_.draw_percent(70) ? Outage::kCommitDelayed : Outage::kCommitReplyLost);
    make_generator(host_index).run_delta_cycle();
    make_generator((host_index + 1) % hosts_.size()).run_delta_cycle();
    if (random_.draw_percent(50)) deliver_delayed_requests(host_index, 2);
  }

  void restart_host(size_t host_index) {
    hosts_[host_index]->stop_mount();
    hosts_[host_index].reset();
    hosts_[host_index] = std::make_unique<CheckedHost>(context_, *links_[host_index], host_index, settings_.host);
  }

  void end_scenario() {
    begin_step("the faults end");
    for (size_t index = 0; index < hosts_.size(); ++index) {
      links_[index]->exchange_faults({});
      hosts_[index]->get_kernel().fails_barriers = false;
      CallGenerator generator = make_generator(index);
      generator.require_progress();
      generator.end_processes();
    }
    for (size_t index = 0; index < hosts_.size(); ++index) deliver_delayed_requests(index, SIZE_MAX);
    collect_garbage();
    check_drafts();
    result_.step_count = step_;
  }

  void check_commits() {
    for (const AppliedCommit& commit : cluster_.take_commits()) {
      const metadata::HistoryEntry& entry = commit.record.entry;
      CheckedFile& file = *std::ranges::find(files_, commit.record.inode_id, &CheckedFile::inode_id);
      add_trace(std::format("  {} {} of {} by {}: {} bytes", entry.was_head ? "commit" : "draft", entry.head.sequence,
                            file.name, entry.host, entry.head.revision.size));
      if (!commit.contents)
        throw Violation("retained", "a new revision is incomplete: " + commit.contents.error().message);
      revisions_[entry.head.sequence] = *commit.contents;
      if (entry.was_head) {
        ++result_.commit_count;
        file.head.check_commit(entry.host.back() - '0', *commit.contents, entry.head.is_synced);
      } else {
        ++result_.draft_count;
        unchecked_drafts_.emplace_back(&file, *commit.contents);
      }
    }
  }

  // Last in an action, because a draft can be saved before the model has seen the discard.
  void check_drafts() {
    for (const auto& [file, contents] : std::exchange(unchecked_drafts_, {})) file->head.check_draft(contents);
    for (const CheckedFile& file : files_) file.head.check_required_drafts();
  }

  RandomSource random_;
  const ScenarioSettings settings_;
  ScenarioResult& result_;
  std::string& trace_;
  StepIndex step_ = 0;
  SimulatedCluster cluster_;
  const ScenarioContext context_{step_, std::bind_front(&Scenario::add_trace, this), [this] { check_commits(); },
                                 [this] { ++step_; }};
  const std::unique_ptr<metadata::Namespace> directory_tree_ =
      unwrap(metadata::Namespace::open(cluster_, make_context()));
  std::vector<CheckedFile> files_;
  std::map<etcd::Sequence, Bytes> revisions_;
  std::vector<std::pair<CheckedFile*, Bytes>> unchecked_drafts_;
  std::vector<std::unique_ptr<FaultyLink>> links_;
  std::vector<std::unique_ptr<CheckedHost>> hosts_;
};

}  // namespace

ScenarioResult run_scenario(uint64_t seed) {
  ScenarioResult result;
  std::string trace;
  try {
    Scenario(seed, result, trace).run_actions();
  } catch (const std::exception& error) {
    result.failure = std::format("{}seed {}: {}", trace, seed, error.what());
  }
  return result;
}

}  // namespace sparsefs::model
