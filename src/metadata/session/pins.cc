#include "metadata/session/pins.h"

#include <ranges>

#include "metadata/keys.h"
#include "metadata/session/pin_registry.h"

namespace sparsefs::metadata {
namespace {

etcd::Compare require_base_key(const BasePinState& pin) {
  return etcd::require_create_revision(keys::format_base_pin(pin.handle->get_pin_id()), pin.create_revision);
}

}  // namespace

etcd::Compare UploadPin::make_condition() const {
  return etcd::require_create_revision(keys::format_upload_pin(handle_->get_pin_id()), upload_id_);
}

std::vector<etcd::Compare> BasePinState::make_conditions() const {
  const std::string& pin_id = handle->get_pin_id();
  return {handle->get_registration().make_condition(), etcd::require_present(keys::format_base_pin(pin_id)),
          require_base_key(*this), etcd::require_mod_revision(keys::format_last_commit(pin_id), commit_key_revision)};
}

BasePinState BasePin::get_state() const {
  const MutexLock lock(mutex_);
  return state_;
}

void BasePin::set_state(BasePinState state) {
  const MutexLock lock(mutex_);
  state_ = std::move(state);
}

std::optional<std::string> BasePin::find_history_key(InodeId id, etcd::Sequence sequence) const {
  const MutexLock lock(mutex_);
  if (state_.inode_id != id || state_.head.sequence != sequence) return std::nullopt;
  return state_.history_key;
}

bool have_one_registration(const BasePinState& base, std::span<const std::shared_ptr<UploadPin>> upload_pins,
                           std::span<const std::shared_ptr<BasePin>> source_pins) {
  const Registration& registration = base.handle->get_registration();
  return std::ranges::all_of(upload_pins,
                             [&](const auto& pin) { return pin->get_handle().get_registration() == registration; }) &&
         std::ranges::all_of(source_pins, [&](const auto& pin) {
           const BasePinState source = pin->get_state();
           return source.create_revision != 0 && source.handle->get_registration() == registration;
         });
}

std::vector<etcd::Compare> make_pin_conditions(const BasePinState& base,
                                               std::span<const std::shared_ptr<UploadPin>> upload_pins,
                                               std::span<const std::shared_ptr<BasePin>> source_pins) {
  std::vector<etcd::Compare> conditions = base.make_conditions();
  const auto compared_uploads = upload_pins | std::views::take(kMaxComparedPinCount);
  for (const auto& pin : compared_uploads) conditions.push_back(pin->make_condition());
  for (const auto& pin : source_pins | std::views::take(kMaxComparedPinCount - compared_uploads.size())) {
    conditions.push_back(require_base_key(pin->get_state()));
  }
  return conditions;
}

Status check_context(const CallContext& context, std::string_view activity) {
  if (context.stop_token.stop_requested()) return make_error(ErrorCode::kCancelled, "cancelled while {}", activity);
  if (context.is_expired()) return make_error(ErrorCode::kUnavailable, "timeout while {}", activity);
  return {};
}

}  // namespace sparsefs::metadata
