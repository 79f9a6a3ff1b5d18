#include "maintenance/pin_protocol_model.h"

#include <algorithm>
#include <functional>
#include <string_view>
#include <unordered_set>
#include <utility>

namespace sparsefs::maintenance::pin_protocol {
namespace {

using Chunks = uint8_t;  // Bit i is the chunk of upload i. As a revision, 0 means that there is none.

// By membership version: the primary node and the alternate of every chunk. The third node is a fallback node.
constexpr std::array<std::array<uint8_t, 2>, 2> kCandidates{{{0, 1}, {2, 0}}};

struct File {
  Chunks head = 0;
  Chunks history = 0;
};

struct Host {
  Chunks base = 0;
  Chunks upload = 0;
  Chunks tree = 0;       // Uncommitted; it takes the place of `base` in the next commit.
  bool is_open = false;  // False between the lookup of `base` and its pin.
  bool has_base_pin = false;
  bool has_upload_pin = false;
  bool has_tree_pin = false;
  bool is_put_acknowledged = false;

  Chunks get_contents() const { return tree != 0 ? tree : base; }
  bool has_all_pins() const { return has_base_pin && (upload == 0 || has_upload_pin) && (tree == 0 || has_tree_pin); }
  auto operator<=>(const Host&) const = default;
};

struct Repairer {
  Chunks chunk = 0;
  uint8_t version = 0;
  uint8_t target_node = 0;
  bool is_copied = false;

  auto operator<=>(const Repairer&) const = default;
};

struct Backups {
  Chunks pending = 0;  // What the keys of the backup in progress reference.
  Chunks held = 0;     // The upload IDs from before it began; 0 once its process is fenced.
  Chunks newer = 0;    // Finished, and not yet the only one.
  Chunks older = 0;
  Chunks listed = 0;  // By the store.
};

struct State {
  std::array<File, 2> files{{{.head = 1}, {}}};
  std::array<Host, 2> hosts;
  std::array<Repairer, 2> repairers;
  Backups backups;
  std::array<Chunks, 3> nodes{1, 0, 0};
  uint8_t version = 0;  // Of the membership, which changes once.
  Chunks issued_ids = 1;
  Chunks selected = 0;           // For deletion, by any snapshot so far.
  Chunks unreached_so_far = 0;   // By a snapshot that reads the files one after the other.
  Chunks compaction_source = 0;  // The head of file 0 that the compactor has read, without a pin.
};
static_assert(std::has_unique_object_representations_v<State>);

class Transitions {
 public:
  using Visitor = std::function<void(const char* action, const State& next)>;

  Transitions(Scope scope, Safeguard removed, const State& state, const Visitor& visitor)
      : scope_(scope), removed_(removed), state_(state), visitor_(visitor) {}

  void visit_all() const {
    for (size_t file = 0; file < state_.files.size(); ++file) visit_file_actions(file);
    for (size_t host = 0; host < scope_.host_count; ++host) {
      visit_open_actions(host);
      if (!state_.hosts[host].is_open) continue;
      visit_upload_actions(host);
      visit_commit_actions(host);
      if (scope_.has_folds) visit_fold_actions(host);
    }
    if (scope_.has_compactor) visit_compaction_actions();
    for (size_t repairer = 0; repairer < scope_.repairer_count; ++repairer) visit_repair_actions(repairer);
    if (scope_.has_backups) visit_backup_actions();
    visit_collection_actions();
  }

 private:
  bool is_enabled(Safeguard safeguard) const { return safeguard != removed_; }
  Chunks get_stored_chunks() const { return state_.nodes[0] | state_.nodes[1] | state_.nodes[2]; }

  bool is_retained(Chunks revision) const {
    return std::ranges::any_of(state_.files,
                               [&](File file) { return revision == file.head || revision == file.history; });
  }

  // Hosts and repairers are interchangeable, so sorting them merges symmetric states.
  template <typename Update>
  void add_action(const char* action, bool is_possible, Update update) const {
    if (!is_possible) return;
    State next = state_;
    update(next);
    std::ranges::sort(next.hosts, std::greater());
    std::ranges::sort(next.repairers, std::greater());
    visitor_(action, next);
  }

  void visit_file_actions(size_t index) const {
    const File file = state_.files[index];
    add_action("trim", file.history != 0, [&](State& next) { next.files[index].history = 0; });
    add_action("unlink", file.head != 0, [&](State& next) { next.files[index] = {}; });
    add_action("rename", file.head != 0, [&](State& next) {
      next.files[index] = {};
      next.files[1 - index] = file;
    });
  }

  void visit_open_actions(size_t index) const {
    const Host host = state_.hosts[index];
    for (const File file : state_.files) {
      for (const Chunks revision : {file.head, file.history}) {
        add_action("look up", host.base == 0 && revision != 0, [&](State& next) { next.hosts[index].base = revision; });
      }
    }
    const bool may_pin = is_retained(host.base) || !is_enabled(Safeguard::kSourceCheckOnPin);
    add_action("pin base", host.base != 0 && !host.is_open && may_pin,
               [&](State& next) { next.hosts[index].is_open = next.hosts[index].has_base_pin = true; });
    add_action("fence", host.has_base_pin || host.has_upload_pin || host.has_tree_pin, [&](State& next) {
      next.hosts[index].has_base_pin = next.hosts[index].has_upload_pin = next.hosts[index].has_tree_pin = false;
    });
    const bool may_renew = is_retained(host.base) || !is_enabled(Safeguard::kSourceCheckOnRenewal);
    add_action("renew base pin", host.is_open && !host.has_base_pin && may_renew,
               [&](State& next) { next.hosts[index].has_base_pin = true; });
    add_action("close", host.base != 0, [&](State& next) { next.hosts[index] = {}; });
  }

  // A put needs no pin, so it can arrive after its host was fenced and after a sweep.
  void visit_upload_actions(size_t index) const {
    const Host host = state_.hosts[index];
    const Chunks next_id = state_.issued_ids + 1;
    add_action("pin upload", host.upload == 0 && next_id <= 1 << scope_.upload_count, [&](State& next) {
      next.issued_ids |= next_id;
      next.hosts[index].upload = next_id;
      next.hosts[index].has_upload_pin = true;
    });
    const size_t node_count = scope_.repairer_count == 0 ? 1 : state_.nodes.size();  // Only repair tells nodes apart.
    for (size_t node = 0; node < node_count; ++node) {
      add_action("put", host.upload != 0, [&](State& next) {
        next.nodes[node] |= host.upload;
        next.hosts[index].is_put_acknowledged = true;
      });
    }
    add_action("renew upload pin", host.upload != 0 && !is_enabled(Safeguard::kNoUploadPinRenewal),
               [&](State& next) { next.hosts[index].has_upload_pin = true; });
  }

  // The real host releases the older pins some time after it has created the new one, which only keeps more chunks.
  void visit_fold_actions(size_t index) const {
    const Host host = state_.hosts[index];
    const bool may_pin = host.has_all_pins() || !is_enabled(Safeguard::kPinCheckOnTreePin);
    for (const Chunks tree : {static_cast<Chunks>(host.get_contents() | host.upload), host.upload}) {
      add_action("pin tree", host.is_put_acknowledged && may_pin, [&](State& next) {
        next.hosts[index] = {
            .base = host.base, .tree = tree, .is_open = true, .has_base_pin = host.has_base_pin, .has_tree_pin = true};
      });
    }
    add_action("renew tree pin", host.tree != 0 && !is_enabled(Safeguard::kNoTreePinRenewal),
               [&](State& next) { next.hosts[index].has_tree_pin = true; });
  }

  // A commit may go to either file, which covers the fallback to a file that has taken over the name.
  void visit_commit_actions(size_t index) const {
    const Host host = state_.hosts[index];
    if (!host.has_all_pins() && is_enabled(Safeguard::kFencingCheck)) return;
    for (size_t file = 0; file < state_.files.size(); ++file) {
      const auto add_commit = [&](const char* action, bool is_possible, Chunks revision) {
        add_action(action, is_possible, [&](State& next) {
          next.files[file] = {revision, state_.files[file].head};
          next.hosts[index] = {.base = revision, .is_open = true, .has_base_pin = true};
        });
      };
      add_commit("commit edit", host.is_put_acknowledged, host.get_contents() | host.upload);
      add_commit("commit tree", host.tree != 0, host.tree);
      add_commit("commit overwrite", host.is_put_acknowledged, host.upload);
      add_commit(state_.files[file].history == host.base ? "restore" : "clone", host.upload == 0, host.base);
      add_commit("commit stored chunks", !is_enabled(Safeguard::kReuseOnlyThroughPin), get_stored_chunks());
    }
  }

  // Uses the upload of host 0, whose pin stays. The replacement keeps the chunks of the source, the worst case.
  void visit_compaction_actions() const {
    const Chunks head = state_.files[0].head;
    add_action("read head", head != 0, [&](State& next) { next.compaction_source = head; });
    const Host host = state_.hosts[0];
    const bool is_current = head == state_.compaction_source || !is_enabled(Safeguard::kHeadCheckOnCompaction);
    add_action("compact",
               state_.compaction_source != 0 && is_current && host.is_put_acknowledged && host.has_upload_pin,
               [&](State& next) { next.files[0].head = std::exchange(next.compaction_source, 0) | host.upload; });
    add_action("copy into an older entry",
               state_.files[0].history != 0 && host.is_put_acknowledged && host.has_upload_pin,
               [&](State& next) { next.files[0].history |= host.upload; });
    const bool is_reference_retained = is_retained(state_.compaction_source) || !is_enabled(Safeguard::kReferenceCheck);
    add_action("share chunks with an older entry",
               state_.compaction_source != 0 && state_.files[0].history != 0 && is_reference_retained,
               [&](State& next) { next.files[0].history |= std::exchange(next.compaction_source, 0); });
  }

  // The backup's own chunks are an ordinary upload, and are left out.
  void visit_backup_actions() const {
    const Backups backups = state_.backups;
    Chunks retained = 0;
    for (const File file : state_.files) retained |= file.head | file.history;
    add_action("begin backup", backups.pending == 0 && backups.newer == 0 && retained != 0, [&](State& next) {
      next.backups.pending = retained;
      next.backups.held = state_.issued_ids;
    });
    add_action("fence backup", backups.held != 0, [&](State& next) { next.backups.held = 0; });
    add_action("finish backup", backups.pending != 0, [&](State& next) {
      if (backups.held != 0 || !is_enabled(Safeguard::kFencingCheckOnBackup)) next.backups.newer = backups.pending;
      next.backups.pending = next.backups.held = 0;
    });
    add_action("publish backup", backups.newer != 0, [&](State& next) { next.backups.listed = backups.newer; });
    const bool is_published = backups.listed == backups.newer || !is_enabled(Safeguard::kPublishBeforeDelete);
    add_action("delete older backup", backups.newer != 0 && is_published,
               [&](State& next) { next.backups.older = std::exchange(next.backups.newer, 0); });
    // Hosts keep running, and so do the sweeps that have begun. Upload IDs are never issued again.
    add_action("lose etcd and restore", backups.listed != 0, [&](State& next) {
      next.files = {{{.head = backups.listed}, {}}};
      for (Host& host : next.hosts) host.has_base_pin = host.has_upload_pin = false;
      next.backups = {.pending = backups.pending, .older = backups.listed, .listed = backups.listed};
    });
  }

  // A repairer holds a chunk that it has read, so its copy can arrive after a sweep.
  void visit_repair_actions(size_t index) const {
    const Repairer repairer = state_.repairers[index];
    add_action("change membership", state_.version == 0, [&](State& next) { next.version = 1; });
    for (Chunks chunk = 1; chunk <= state_.issued_ids && repairer.chunk == 0; chunk <<= 1) {
      for (uint8_t version = 0; version <= state_.version; ++version) {
        for (const uint8_t target : kCandidates[version]) {
          add_action("read a copy", (get_stored_chunks() & ~state_.nodes[target] & chunk) != 0,
                     [&](State& next) { next.repairers[index] = {chunk, version, target}; });
          add_action("check a candidate's copy", (state_.nodes[target] & chunk) != 0,
                     [&](State& next) { next.repairers[index] = {chunk, version, target, true}; });
        }
      }
    }
    if (repairer.chunk == 0) return;
    add_action("copy to a candidate", !repairer.is_copied, [&](State& next) {
      next.nodes[repairer.target_node] |= repairer.chunk;
      next.repairers[index].is_copied = true;
    });
    if (!repairer.is_copied && is_enabled(Safeguard::kCopyBeforeDelete)) return;
    const bool is_current = repairer.version == state_.version || !is_enabled(Safeguard::kMembershipCheck);
    for (size_t node = 0; node < state_.nodes.size(); ++node) {
      const bool is_kept = node == kCandidates[repairer.version][0] && is_enabled(Safeguard::kPrimaryCopyKept);
      add_action("delete misplaced copy", node != repairer.target_node && !is_kept, [&](State& next) {
        if (is_current) next.nodes[node] &= ~repairer.chunk;
        next.repairers[index] = {};
      });
    }
  }

  void visit_collection_actions() const {
    Chunks unreached = is_enabled(Safeguard::kUploadIdBound) ? state_.issued_ids : 0xff;
    for (const Host& host : state_.hosts) {
      if (host.has_base_pin && is_enabled(Safeguard::kBasePin)) unreached &= ~host.base;
      if (host.has_tree_pin) unreached &= ~host.tree;
      if (host.has_upload_pin && is_enabled(Safeguard::kUploadPin)) unreached &= ~host.upload;
    }
    if (is_enabled(Safeguard::kPendingBackupHold)) unreached &= ~state_.backups.held;
    if (is_enabled(Safeguard::kBackupRoot)) unreached &= ~(state_.backups.newer | state_.backups.older);
    unreached &= ~(state_.files[0].head | state_.files[0].history);
    const Chunks second_file = state_.files[1].head | state_.files[1].history;
    add_action("snapshot and mark", true, [&](State& next) { next.selected |= unreached & ~second_file; });
    add_action("mark with an error", !is_enabled(Safeguard::kAbortAfterMarkError),
               [&](State& next) { next.selected |= unreached; });
    add_action("read first file", !is_enabled(Safeguard::kAtomicSnapshot),
               [&](State& next) { next.unreached_so_far = unreached; });
    add_action("read second file", state_.unreached_so_far != 0,
               [&](State& next) { next.selected |= std::exchange(next.unreached_so_far, 0) & ~second_file; });
    for (size_t node = 0; node < state_.nodes.size(); ++node) {
      for (Chunks chunk = 1; chunk <= state_.issued_ids; chunk <<= 1) {
        add_action("sweep", (state_.nodes[node] & state_.selected & chunk) != 0,
                   [&](State& next) { next.nodes[node] &= ~chunk; });
      }
    }
  }

  const Scope scope_;
  const Safeguard removed_;
  const State& state_;
  const Visitor& visitor_;
};

bool satisfies_invariant(const State& state) {
  Chunks required = state.backups.newer | state.backups.older | state.backups.listed;
  for (const File file : state.files) required |= file.head | file.history;
  for (const Host& host : state.hosts) {
    required |= (host.has_base_pin ? host.base : 0) | (host.has_tree_pin ? host.tree : 0);
  }
  return (required & ~(state.nodes[0] | state.nodes[1] | state.nodes[2])) == 0;
}

struct Step {
  State state;
  uint32_t parent_index = 0;
  const char* action = nullptr;
};

}  // namespace

Exploration explore_states(Scope scope, Safeguard removed) {
  std::vector<Step> steps(1);  // In breadth-first order.
  const auto get_bytes = [&](uint32_t index) {
    return std::string_view(reinterpret_cast<const char*>(&steps[index].state), sizeof(State));
  };
  const auto hash_step = [&](uint32_t index) { return std::hash<std::string_view>()(get_bytes(index)); };
  const auto is_same_state = [&](uint32_t left, uint32_t right) { return get_bytes(left) == get_bytes(right); };
  std::unordered_set<uint32_t, decltype(hash_step), decltype(is_same_state)> visited({0}, 0, hash_step, is_same_state);
  std::unordered_set<const char*> executed_actions;
  Exploration result;
  for (uint32_t index = 0; index < steps.size(); ++index) {
    const State state = steps[index].state;
    if (!satisfies_invariant(state)) {
      for (uint32_t step = index; step != 0; step = steps[step].parent_index) {
        result.counterexample.insert(result.counterexample.begin(), steps[step].action);
      }
      break;
    }
    const Transitions::Visitor visitor = [&](const char* action, const State& next) {
      executed_actions.insert(action);
      steps.push_back({next, index, action});
      if (!visited.insert(steps.size() - 1).second) steps.pop_back();
    };
    Transitions(scope, removed, state, visitor).visit_all();
  }
  result.state_count = steps.size();
  result.executed_actions.insert(executed_actions.begin(), executed_actions.end());
  return result;
}

}  // namespace sparsefs::maintenance::pin_protocol
