#include "store/anchor_model.h"

#include <map>
#include <random>
#include <ranges>
#include <set>
#include <unordered_set>

#include "store/anchor/proposer.h"

namespace sparsefs::store::model {
namespace {

using Phase = Proposer::Phase;
using Step = Proposer::Step;

constexpr int kMaxWalkLength = 400;
constexpr int kMaxSoloRoundCount = 24;

struct Node {
  AcceptorState state;
  std::optional<AcceptorCatchUp> catch_up;
  std::optional<AcceptorState> disk_copy;
};

struct Client {
  Proposer proposer;
  size_t started_count = 0;
  bool is_running = false;
  uint64_t min_number = 0;  // Of the results before the start of its operation.
  AnchorVersion version;    // Of its last result.
  std::optional<SwapOperation> swap;
  SealOperation seal;
  std::optional<AcceptorReply> late_reply;
};

struct World {
  std::vector<Node> nodes;
  std::vector<Client> clients;
  std::map<std::pair<VotePosition, Ballot>, AcceptorRequest> sent_requests;
  std::vector<WriteId> history;  // The updates that results have shown.
  std::set<WriteId> refused_ids;
  std::set<std::pair<uint64_t, std::set<AcceptorId>>> grants;  // By the number of the configuration.
  AcceptorId next_id = 1;
  int late_request_count = 0;
  int late_reply_count = 0;
  int timeout_count = 0;
  int erasure_count = 0;
  int old_disk_count = 0;
  Violation violation = Violation::kNone;
};

enum class Kind {
  kStart,
  kExchange,
  kDelayReply,
  kReceiveReply,
  kDeliverLate,
  kErase,
  kCopyDisk,
  kRestoreDisk,
  kCatchUp,
  kForgetPromise,
  kSkipSeal
};
constexpr std::array kKindNames = {"start",     "exchange", "delay-reply", "receive-reply",  "deliver-late", "erase",
                                   "copy-disk", "restore",  "catch-up",    "forget-promise", "skip-seal"};

struct Action {
  Kind kind;
  size_t source = 0;  // The index of a client, a sent request or another node.
  size_t node = 0;
};

class Fingerprint {
 public:
  uint64_t get_value() const { return value_; }

  void add(uint64_t word) {
    const auto product = static_cast<__uint128_t>(value_ ^ word ^ 0xa0761d6478bd642f) * 0xe7037ed1a0b428db;
    value_ = static_cast<uint64_t>(product) ^ static_cast<uint64_t>(product >> 64);
  }
  template <typename... Values>
  void add_all(const Values&... values) {
    (add(values), ...);
  }
  void add(const std::ranges::sized_range auto& range) {
    add(range.size());
    for (const auto& element : range) add(element);
  }
  template <typename Value>
  void add(const std::optional<Value>& value) {
    value ? add_all(1, *value) : add(0);
  }
  void add(const Ballot& ballot) { add_all(ballot.counter, ballot.proposer_id); }
  void add(const VotePosition& position) {
    add_all(position.configuration.number, position.ballot, position.record_number, position.is_sealed);
  }
  void add(const std::pair<uint64_t, std::set<AcceptorId>>& grant) { add_all(grant.first, grant.second); }
  void add(const AnchorMember& member) { add(member.id); }
  void add(const VotePointer& vote) {
    vote ? add_all(1, vote->get_position(), vote->members, vote->next_members, vote->record.write_ids) : add(0);
  }
  void add(const AcceptorRequest& request) { add_all(request.known_position, request.vote, request.promise); }
  void add(const AcceptorReply& reply) {
    add_all(reply.id, reply.position, reply.promise, reply.vote, reply.is_vote_learned, reply.is_catching_up);
  }
  void add(const AcceptorState& state) { add_all(state.id, state.vote, state.promise, state.is_vote_learned); }
  void add(const AcceptorCatchUp& catch_up) { add_all(catch_up.get_state(), catch_up.get_replied_ids()); }
  void add(const Node& node) { add_all(node.state, node.catch_up, node.disk_copy); }
  void add(const Client& client) {
    const Proposer::State& state = client.proposer.state();
    add_all(state.newest_vote, state.max_counter, std::to_underlying(state.phase), state.request, state.counted_ids,
            state.oldest_position, state.was_swap_sent, client.started_count, client.is_running, client.min_number,
            client.version.tag, client.seal.configuration.number, client.seal.next_members, client.seal.granted_half,
            client.late_reply);
  }
  void add(const World& world) {
    add_all(world.nodes, world.clients, world.sent_requests | std::views::values, world.history, world.refused_ids,
            world.grants, world.late_request_count, world.late_reply_count, world.timeout_count, world.erasure_count,
            world.old_disk_count);
  }

 private:
  uint64_t value_ = 0;
};

class Model {
 public:
  explicit Model(ModelOptions options) : options_(std::move(options)) {
    for (const std::string& script : options_.scripts) {
      scripts_.push_back(std::views::split(script, ' ') | std::ranges::to<std::vector<std::string>>());
    }
  }

  World make_initial_world() const {
    World world{.late_request_count = options_.late_request_count,
                .late_reply_count = options_.late_reply_count,
                .timeout_count = options_.timeout_count,
                .erasure_count = options_.erasure_count,
                .old_disk_count = options_.old_disk_count};
    Vote vote{.configuration = {1, 1, 0}};
    while (world.nodes.size() < options_.node_count) world.nodes.push_back({{world.next_id++}});
    for (size_t node = 0; node < options_.member_count; ++node) vote.members.push_back({world.nodes[node].state.id});
    const auto first_vote = std::make_shared<const Vote>(vote);
    for (size_t node = 0; node < options_.member_count; ++node) world.nodes[node].state.vote = first_vote;
    for (size_t index = 0; index < scripts_.size(); ++index) {
      world.clients.push_back({Proposer(lacks(Safeguard::kUniqueProposerId) ? 1 : index + 1)});
      world.clients.back().proposer.observe_reply({.vote = first_vote});
    }
    return world;
  }

  std::vector<Action> list_actions(const World& world) const {
    std::vector<Action> actions;
    for (size_t index = 0; index < world.clients.size(); ++index) add_client_actions(world, index, actions);
    for (size_t index = 0; index < world.nodes.size(); ++index) add_node_actions(world, index, actions);
    return actions;
  }

  void apply_action(World& world, const Action& action) const {
    Node& node = world.nodes[action.node];
    switch (action.kind) {
      case Kind::kStart:
        return start_operation(world, action.source);
      case Kind::kExchange:
      case Kind::kDelayReply: {
        Client& client = world.clients[action.source];
        const AcceptorReply reply = deliver_request(node, client.proposer.get_request());
        if (action.kind == Kind::kExchange) return receive_reply(world, client, reply);
        --world.late_reply_count;
        client.late_reply = reply;
        return;
      }
      case Kind::kReceiveReply: {
        Client& client = world.clients[action.source];
        return receive_reply(world, client, std::exchange(client.late_reply, {}).value_or(AcceptorReply()));
      }
      case Kind::kDeliverLate:
        deliver_request(node, std::next(world.sent_requests.begin(), action.source)->second);
        if (--world.late_request_count == 0) world.sent_requests.clear();
        return;
      case Kind::kErase:
        --world.erasure_count;
        node = {{lacks(Safeguard::kNewIdAfterErasure) ? node.state.id : world.next_id++}};
        return;
      case Kind::kCopyDisk:
        --world.old_disk_count;
        node.disk_copy = node.state;
        return;
      case Kind::kRestoreDisk:
        node.state = std::exchange(node.disk_copy, {}).value_or(node.state);
        if (!node.state.vote) node.state.id = lacks(Safeguard::kStateBeforeSeal) ? node.state.id : world.next_id++;
        if (!lacks(Safeguard::kCatchUp)) node.catch_up.emplace(node.state);
        return continue_catch_up(node, nullptr);
      case Kind::kCatchUp:
        return continue_catch_up(node, &world.nodes[action.source]);
      case Kind::kForgetPromise:
        node.state.promise = get_position(node.state.vote).ballot;
        return;
      case Kind::kSkipSeal: {
        const VotePointer seal = world.clients[action.source].proposer.get_request().vote;
        node.state.apply_request({.vote = make_initial_vote(*seal)});
      }
    }
  }

  bool is_finished(const World& world) const {
    return std::ranges::all_of(std::views::zip(world.clients, scripts_), [](const auto& entry) {
      return !std::get<0>(entry).is_running && std::get<0>(entry).started_count == std::get<1>(entry).size();
    });
  }

  // A new client, which runs alone, must get a current value, unless a configuration may have lost its majority.
  void check_progress(World& world) const {
    Client client{.proposer = Proposer(scripts_.size() + 1), .is_running = true, .min_number = world.history.size()};
    for (Node& node : world.nodes) client.proposer.observe_reply(deliver_request(node, {}));
    const VotePointer newest = client.proposer.state().newest_vote;
    const auto has_majority = [&](const AnchorMembers& members) {
      const size_t count = std::ranges::count_if(world.nodes, [&](const Node& node) {
        return !node.catch_up && std::ranges::contains(members, node.state.id, &AnchorMember::id);
      });
      return members.empty() || count >= compute_majority(members.size());
    };
    if (!newest || !has_majority(newest->members) || !has_majority(newest->next_members)) return;
    client.proposer.start_operation(ReadOperation());
    for (size_t count = 0; client.is_running && count < kMaxSoloRoundCount * world.nodes.size(); ++count) {
      receive_reply(world, client,
                    deliver_request(world.nodes[count % world.nodes.size()], client.proposer.get_request()));
    }
    if (client.is_running) world.violation = Violation::kNoProgress;
  }

 private:
  bool lacks(Safeguard safeguard) const { return options_.removed_safeguard == safeguard; }

  void add_client_actions(const World& world, size_t index, std::vector<Action>& actions) const {
    const Client& client = world.clients[index];
    if (client.started_count < scripts_[index].size() && (!client.is_running || world.timeout_count > 0)) {
      actions.push_back({Kind::kStart, index});
    }
    const Proposer::State& state = client.proposer.state();
    if (!client.is_running || state.max_counter > options_.max_ballot_counter) return;
    if (client.late_reply) actions.push_back({Kind::kReceiveReply, index});
    for (size_t node = 0; node < world.nodes.size(); ++node) {
      const AcceptorState& acceptor = world.nodes[node].state;
      if (lacks(Safeguard::kChosenSeal) && get_position(state.request.vote).is_sealed) {
        actions.push_back({Kind::kSkipSeal, index, node});
      }
      // Other nodes get only queries, which matter if they know a later configuration. An erased node has its address.
      const bool is_addressed = acceptor.id > options_.node_count ||
                                std::ranges::contains(state.newest_vote->members, acceptor.id, &AnchorMember::id);
      if (!is_addressed && get_position(acceptor.vote).configuration <= state.newest_vote->configuration) continue;
      actions.push_back({Kind::kExchange, index, node});
      if (world.late_reply_count > 0 && !client.late_reply) actions.push_back({Kind::kDelayReply, index, node});
    }
  }

  void add_node_actions(const World& world, size_t index, std::vector<Action>& actions) const {
    const Node& node = world.nodes[index];
    for (size_t request = 0; request < world.sent_requests.size(); ++request) {
      AcceptorState state = node.state;
      if (state.apply_request(std::next(world.sent_requests.begin(), request)->second)) {
        actions.push_back({Kind::kDeliverLate, request, index});
      }
    }
    if (world.erasure_count > 0) actions.push_back({Kind::kErase, 0, index});
    const bool has_old_disk =
        std::ranges::any_of(world.nodes, [](const Node& other) { return other.disk_copy || other.catch_up; });
    if (world.old_disk_count > 0 && !has_old_disk) actions.push_back({Kind::kCopyDisk, 0, index});
    const bool is_in_round = std::ranges::any_of(world.clients, [&](const Client& client) {
      return std::ranges::contains(client.proposer.state().counted_ids, node.state.id) ||
             (client.late_reply && client.late_reply->id == node.state.id);
    });
    // What a sole member has acknowledged exists nowhere else until another node knows the next configuration.
    const VotePointer copied_vote = node.disk_copy ? node.disk_copy->vote : nullptr;
    const bool has_other_copy =
        !copied_vote || copied_vote->members.size() > 1 || std::ranges::any_of(world.nodes, [&](const Node& other) {
          return &other != &node && get_position(other.state.vote).configuration > copied_vote->configuration;
        });
    if (node.disk_copy && !is_in_round && has_other_copy) actions.push_back({Kind::kRestoreDisk, 0, index});
    for (size_t other = 0; node.catch_up && other < world.nodes.size(); ++other) {
      if (other != index) actions.push_back({Kind::kCatchUp, other, index});
    }
    if (lacks(Safeguard::kDurablePromise)) actions.push_back({Kind::kForgetPromise, 0, index});
  }

  AcceptorReply deliver_request(Node& node, const AcceptorRequest& request) const {
    if (lacks(Safeguard::kPromiseCheck) && request.vote) node.state.promise = get_position(node.state.vote).ballot;
    if (!node.catch_up) node.state.apply_request(request);
    AcceptorReply reply = node.state.make_reply(request);
    reply.is_catching_up = node.catch_up.has_value();
    return reply;
  }

  void continue_catch_up(Node& node, const Node* other) const {
    if (!node.catch_up) return;
    if (other != nullptr) node.catch_up->add_reply(other->state.make_reply(node.catch_up->make_query()));
    if (!node.catch_up->is_complete(lacks(Safeguard::kCatchUpOfSoleMember) ? 0 : options_.node_count - 1)) return;
    node.state = node.catch_up->get_state();
    if (lacks(Safeguard::kLearnedVote)) node.state.is_vote_learned = false;
    node.catch_up.reset();
  }

  void start_operation(World& world, size_t index) const {
    Client& client = world.clients[index];
    if (std::exchange(client.is_running, true)) --world.timeout_count;
    const std::string& name = scripts_[index][client.started_count++];
    client.min_number = world.history.size();
    client.swap.reset();
    if (name == "swap") {
      client.swap = SwapOperation{client.version, 100 * (index + 1) + client.started_count};
      client.proposer.start_operation(*client.swap);
    } else if (name == "read") {
      client.proposer.start_operation(ReadOperation());
    } else {
      start_seal(world, client, name);
    }
    begin_round(world, client);
  }

  // Returns the members among the nodes `node_digits` if they are a half that the tie-breaker grants.
  std::set<AcceptorId> request_grant(World& world, const Vote& vote, std::string_view node_digits) const {
    std::set<AcceptorId> half;
    for (const char digit : node_digits) {
      const AcceptorId id = world.nodes.at(digit - '0').state.id;
      if (std::ranges::contains(vote.members, id, &AnchorMember::id)) half.insert(id);
    }
    const bool has_conflict = std::ranges::any_of(world.grants, [&](const auto& grant) {
      return grant.first == vote.configuration.number &&
             std::ranges::none_of(grant.second, [&](AcceptorId id) { return half.contains(id); });
    });
    if (2 * half.size() != vote.members.size() || (has_conflict && !lacks(Safeguard::kTieBreaker))) return {};
    world.grants.emplace(vote.configuration.number, half);
    return half;
  }

  void start_seal(World& world, Client& client, std::string_view name) const {
    const std::string_view node_digits = name.substr(0, name.find('/'));
    const VotePointer vote = client.proposer.state().newest_vote;
    SealOperation& seal = client.seal;
    const std::string_view half_digits = name.substr(std::min(name.size(), node_digits.size() + 1));
    seal = {vote->configuration, {}, request_grant(world, *vote, half_digits)};
    for (const char digit : node_digits) {
      Node& node = world.nodes.at(digit - '0');
      if (!node.state.vote && !lacks(Safeguard::kStateBeforeSeal)) node.state.apply_request({.vote = vote});
      seal.next_members.push_back({node.state.id});
    }
    if (!lacks(Safeguard::kSeal)) return client.proposer.start_operation(seal);
    Vote unsealed = *vote;
    unsealed.next_members = seal.next_members;
    client.proposer.observe_reply({.vote = make_initial_vote(unsealed)});
    client.proposer.start_operation(ReadOperation());
  }

  void begin_round(World& world, Client& client) const {
    if (!lacks(Safeguard::kFreshReplies)) client.late_reply.reset();
    const AcceptorRequest& request = client.proposer.get_request();
    if (request.vote && world.late_request_count > 0) {
      world.sent_requests[{request.vote->get_position(), request.promise}] = request;
    }
  }

  void receive_reply(World& world, Client& client, const AcceptorReply& reply) const {
    const Step step = client.proposer.handle_reply(reply);
    if (step == Step::kWait) return;
    begin_round(world, client);
    const Proposer::State& state = client.proposer.state();
    if (step == Step::kFinished) {
      record_result(world, client, client.proposer.get_result()->record);
    } else if (lacks(Safeguard::kWriteBack) && state.phase == Phase::kWriteBack && !client.swap) {
      record_result(world, client, state.newest_vote->record);
    }
  }

  // The results are linearizable if they are prefixes of one history, and none is older than one that preceded it.
  static void record_result(World& world, Client& client, const AnchorRecord& record) {
    const std::vector<WriteId>& ids = record.write_ids;
    const auto [result_end, history_end] = std::ranges::mismatch(ids, world.history);
    if (result_end != ids.end() && history_end != world.history.end()) world.violation = Violation::kTwoHistories;
    if (record.number < client.min_number) world.violation = Violation::kStaleResult;
    client.is_running = false;
    if (world.violation != Violation::kNone) return;
    if (ids.size() > world.history.size()) world.history = ids;
    if (const std::optional<SwapOperation>& swap = client.swap) {
      const bool is_applied = client.proposer.get_swap_outcome() == SwapOutcome::kApplied;
      const uint64_t number = swap->expected.number;
      if (number >= ids.size() || (ids[number] == swap->write_id) != is_applied) {
        world.violation = Violation::kWrongOutcome;
      }
      if (!is_applied) world.refused_ids.insert(swap->write_id);
    }
    if (std::ranges::any_of(ids, [&](WriteId id) { return world.refused_ids.contains(id); })) {
      world.violation = Violation::kWrongOutcome;
    }
    client.min_number = 0;
    client.seal = {};
    client.version = record.get_version();
  }

  const ModelOptions options_;
  std::vector<std::vector<std::string>> scripts_;
};

std::string format_action(const Action& action) {
  return std::format("{}({},{}) ", kKindNames.at(std::to_underlying(action.kind)), action.source, action.node);
}

// Returns false after a violation.
bool check_world(const Model& model, const World& world, ModelResult& result) {
  ++result.state_count;
  result.finished_count += model.is_finished(world) ? 1 : 0;
  World probed = world;
  if (probed.violation == Violation::kNone) model.check_progress(probed);
  result.violation = probed.violation;
  return result.violation == Violation::kNone;
}

bool visit_world(const Model& model, const World& world, std::unordered_set<uint64_t>& visited, ModelResult& result) {
  Fingerprint fingerprint;
  fingerprint.add(world);
  if (!visited.insert(fingerprint.get_value()).second && world.violation == Violation::kNone) return true;
  if (!check_world(model, world, result)) return false;
  for (const Action& action : model.list_actions(world)) {
    World next = world;
    model.apply_action(next, action);
    if (visit_world(model, next, visited, result)) continue;
    result.trace.insert(0, format_action(action));
    return false;
  }
  return true;
}

}  // namespace

ModelResult explore_states(const ModelOptions& options) {
  const Model model(options);
  ModelResult result;
  std::unordered_set<uint64_t> visited;
  visit_world(model, model.make_initial_world(), visited, result);
  return result;
}

ModelResult run_random_walks(const ModelOptions& options, uint64_t walk_count) {
  const Model model(options);
  ModelResult result;
  for (uint64_t seed = 0; seed < walk_count; ++seed) {
    std::mt19937_64 random(seed);
    // Each walk has its own rate for each kind of action, so that some spend their faults late.
    std::array<double, kKindNames.size()> rates{};
    for (double& rate : rates) rate = std::ldexp(1.0, -static_cast<int>(random() % 8));
    rates[std::to_underlying(Kind::kExchange)] = 1;
    World world = model.make_initial_world();
    std::vector<Action> steps;
    while (steps.size() < kMaxWalkLength && !model.is_finished(world)) {
      const std::vector<Action> actions = model.list_actions(world);
      if (actions.empty()) break;
      std::vector<double> weights;
      weights.reserve(actions.size());
      for (const Action& action : actions) weights.push_back(rates.at(std::to_underlying(action.kind)));
      steps.push_back(actions[std::discrete_distribution<size_t>(weights.begin(), weights.end())(random)]);
      model.apply_action(world, steps.back());
      if (check_world(model, world, result)) continue;
      for (const Action& action : steps) result.trace += format_action(action);
      return result;
    }
  }
  return result;
}

}  // namespace sparsefs::store::model
