#pragma once

#include <atomic>
#include <boost/pfr.hpp>
#include <memory>
#include <optional>
#include <stop_token>
#include <typeindex>
#include <unordered_map>
#include <variant>
#include <vector>

#include "base/range_map.h"
#include "base/result.h"
#include "base/state_codec.h"
#include "base/timed_mutex.h"

// For a StateCodec::transfer() whose parameters are named `archive` and `self`.
#define TRANSFER_MEMBER(member) archive.transfer_field(#member, self.member)

namespace sparsefs {

// Copies a graph of objects to another process on this machine, which may run another release. One function describes
// both directions: each transfer saves its argument or loads it. Not thread-safe.
//
// Fields have names. A field that the input lacks keeps its value, and one that the loader lacks fails the load, so no
// state is dropped silently. Aggregates and standard types need no code. Any other T needs a StateCodec<T> with
//   static void transfer(StateArchive&, T&);
// and, if a smart pointer owns it and it has no default constructor,
//   static std::unique_ptr<T> create(StateArchive&, const T* saved);
// which calls transfer_argument() for each argument of the constructor, and returns null unless should_create().
//
// After the first failure, transfers load nothing, and pointers stay null.
class StateArchive {
 public:
  StateArchive() = default;  // Saves.
  explicit StateArchive(std::string_view input) : is_loading_(true), input_(input) {}

  bool is_loading() const { return is_loading_; }
  bool should_create() const { return is_loading_ && !error_; }
  // Keeps the first message.
  void record_failure(std::string message);
  // Returns what was saved. Fails if a transfer has failed, or if a load has left input.
  Result<std::string> finish();

  // Gives codecs an object that is not part of the state. There is one of each type.
  template <typename T>
  void set_context(T& context) {
    contexts_[typeid(T)] = &context;
  }
  template <typename T>
  T& get_context() const {
    return *static_cast<T*>(contexts_.at(typeid(T)));
  }

  // `name` must outlive the archive. The fields that two releases share must be in the same order.
  template <typename T>
  void transfer_field(std::string_view name, T& value) {
    if (transfer_name(name)) transfer_value(value);
  }

  template <typename T, typename Owner, typename Member>
  std::remove_const_t<Member> transfer_argument(std::string_view name, const T* saved, Member Owner::* member) {
    auto value = saved != nullptr ? saved->*member : std::remove_const_t<Member>{};
    transfer_field(name, value);
    return value;
  }

  template <typename T>
  void transfer_value(T& value) {
    if constexpr (requires { StateCodec<T>::transfer(*this, value); }) {
      StateCodec<T>::transfer(*this, value);
      end_object();
    } else if constexpr (std::is_integral_v<T> || std::is_enum_v<T>) {
      const uint64_t number = transfer_integer(static_cast<uint64_t>(value));
      if (is_loading_) value = static_cast<T>(number);
    } else if constexpr (requires { transfer_library_type(value); }) {
      transfer_library_type(value);
    } else if constexpr (std::ranges::range<T>) {
      transfer_container(value);
    } else {
      static_assert(std::is_aggregate_v<T>, "this type is part of the handover state, and needs a StateCodec");
      boost::pfr::for_each_field_with_name(
          value, [this](std::string_view name, auto& field) { this->transfer_field(name, field); });
      end_object();
    }
  }

 private:
  struct Object {
    std::shared_ptr<void> pointer;
    std::type_index type;
  };

  uint64_t transfer_integer(uint64_t value);
  // Each element takes at least one byte, which bounds what corrupt input can allocate.
  size_t transfer_size(size_t size);
  // Returns false if the next field of the input has another name.
  bool transfer_name(std::string_view name);
  void end_object();
  // These number objects from 1; 0 is null, or an object that was not transferred.
  uint64_t find_object_id(const void* address) const;
  std::shared_ptr<void> get_object(uint64_t id, std::type_index type);

  void transfer_library_type(std::string& text);
  // Only a running call uses these, and none runs during a handover.
  void transfer_library_type(std::stop_token&) {}
  void transfer_library_type(TimedMutex&) {}

  template <typename T>
  void transfer_library_type(std::atomic<T>& atomic) {
    T value = atomic.load();
    transfer_value(value);
    if (is_loading_) atomic = std::move(value);
  }

  template <typename Representation, typename Period>
  void transfer_library_type(std::chrono::duration<Representation, Period>& duration) {
    Representation count = duration.count();
    transfer_value(count);
    if (is_loading_) duration = std::chrono::duration<Representation, Period>(count);
  }

  template <typename ClockType, typename DurationType>
  void transfer_library_type(std::chrono::time_point<ClockType, DurationType>& time) {
    DurationType duration = time.time_since_epoch();
    transfer_value(duration);
    if (is_loading_) time = std::chrono::time_point<ClockType, DurationType>(duration);
  }

  template <typename T>
  void transfer_library_type(std::optional<T>& optional) {
    const bool has_value = transfer_integer(optional.has_value()) != 0;
    if (is_loading_) optional = has_value ? std::optional<T>(std::in_place, T{}) : std::nullopt;
    if (optional) transfer_value(*optional);
  }

  // A pair, a tuple or an array.
  template <typename T>
    requires requires { std::tuple_size<T>::value; }
  void transfer_library_type(T& tuple) {
    std::apply([this](auto&... elements) { (this->transfer_mutable(elements), ...); }, tuple);
  }

  template <typename... Alternatives>
  void transfer_library_type(std::variant<Alternatives...>& variant) {
    const uint64_t selected_index = transfer_integer(variant.index());
    if (selected_index >= sizeof...(Alternatives)) return record_failure("a variant has an unknown alternative");
    if (uint64_t index = 0; is_loading_) ((index++ == selected_index ? void(variant = Alternatives{}) : void()), ...);
    std::visit([this](auto& alternative) { this->transfer_value(alternative); }, variant);
  }

  template <typename Value>
  void transfer_library_type(RangeMap<Value>& map) {
    std::vector<std::pair<ByteRange, Value>> ranges;
    map.visit({0, UINT64_MAX}, [&](ByteRange range, Value value) { ranges.emplace_back(range, std::move(value)); });
    transfer_value(ranges);
    if (!should_create()) return;
    map = {};
    for (auto& [range, value] : ranges) map.assign(range, std::move(value));
  }

  // A shared pointer to the object must have been transferred before.
  template <typename T>
  void transfer_library_type(T*& pointer) {
    const uint64_t id = transfer_integer(find_object_id(pointer));
    if (!is_loading_ && id == 0 && pointer != nullptr) record_failure("a pointer leads out of the state");
    if (is_loading_) pointer = static_cast<T*>(get_object(id, typeid(T)).get());
  }

  template <typename T>
  void transfer_library_type(std::shared_ptr<T>& pointer) {
    using Mutable = std::remove_const_t<T>;
    const uint64_t new_id = objects_.size() + 1;
    uint64_t id = find_object_id(pointer.get());
    id = transfer_integer(pointer && id == 0 ? new_id : id);
    if (id != new_id) {
      if (is_loading_) pointer = std::static_pointer_cast<T>(get_object(id, typeid(T)));
      return;
    }
    auto object = is_loading_ ? nullptr : std::const_pointer_cast<Mutable>(pointer);
    objects_.push_back({object, typeid(T)});
    if (object) object_ids_[object.get()] = id;
    if (auto created = create_object(object.get())) objects_[id - 1].pointer = object = std::move(created);
    if (is_loading_) pointer = object;
    if (object) transfer_value(*object);
  }

  template <typename T>
  void transfer_library_type(std::weak_ptr<T>& weak_pointer) {
    std::shared_ptr<T> pointer = weak_pointer.lock();
    transfer_value(pointer);
    if (is_loading_) weak_pointer = pointer;
  }

  template <typename T>
  void transfer_library_type(std::unique_ptr<T>& pointer) {
    if (is_loading_) pointer.reset();
    if (transfer_integer(pointer != nullptr) == 0) return;
    if (auto created = create_object(pointer.get())) pointer = std::move(created);
    if (pointer) transfer_value(*pointer);
  }

  template <typename T>
  std::unique_ptr<T> create_object(const T* saved) {
    if constexpr (requires { StateCodec<T>::create(*this, saved); }) {
      return StateCodec<T>::create(*this, saved);
    } else {
      return should_create() ? std::make_unique<T>() : nullptr;
    }
  }

  // Keys are const only in a save, which changes nothing.
  template <typename T>
  void transfer_mutable(const T& value) {
    transfer_value(const_cast<T&>(value));
  }

  template <typename T>
  void transfer_container(T& container) {
    const size_t size = transfer_size(container.size());
    if (!is_loading_) {
      for (const auto& element : container) transfer_mutable(element);
      return;
    }
    container.clear();
    const auto load_element = [&](auto element) {
      transfer_value(element);
      container.insert(container.end(), std::move(element));
    };
    for (size_t index = 0; index < size && !error_; ++index) {
      if constexpr (requires { typename T::mapped_type; }) {
        load_element(std::pair<typename T::key_type, typename T::mapped_type>{});
      } else {
        load_element(typename T::value_type{});
      }
    }
  }

  const bool is_loading_ = false;
  std::string_view input_;
  std::string output_;
  std::optional<Error> error_;
  // A name is spelled out once, and is a number from then on. The empty name ends an object.
  std::unordered_map<const char*, uint64_t> name_ids_;
  std::vector<std::string> names_;
  std::optional<uint64_t> next_name_id_;  // Read from the input, and not matched yet.
  std::vector<Object> objects_;
  std::unordered_map<const void*, uint64_t> object_ids_;
  std::unordered_map<std::type_index, void*> contexts_;
};

template <typename T>
Result<std::string> save_state(T value) {
  StateArchive archive;
  archive.transfer_value(value);
  return archive.finish();
}

template <typename T>
Result<T> load_state(std::string_view input) {
  T value{};
  StateArchive archive(input);
  archive.transfer_value(value);
  TRY(archive.finish());
  return value;
}

}  // namespace sparsefs
