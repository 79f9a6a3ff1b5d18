#include "vfs/holder_inspection.h"

namespace sparsefs::vfs {

bool has_descriptor_holder(ProcessInspector& processes, const Participants& participants, InodeId inode_id) {
  if (!std::ranges::all_of(participants, &WriterTable::Participant::has_closed)) return true;
  return std::ranges::any_of(participants, [&](const WriterTable::Participant& participant) {
    return processes.count_writable_descriptors(participant.process.id, inode_id) != 0;
  });
}

WriterInspection inspect_writers(ProcessInspector& processes, const Participants& participants, InodeId inode_id) {
  WriterInspection inspection;
  for (const WriterTable::Participant& participant : participants) {
    if (participant.is_writer && !participant.has_closed) continue;
    const ProcessId id = participant.process.id;
    const std::optional<bool> has_mapping =
        participant.may_map_for_writing ? processes.has_writable_mapping(id, inode_id) : false;
    if (has_mapping == true) inspection.mapping_processes.insert(id);
    inspection.may_have_unknown_mapping |= !has_mapping.has_value();
    if (participant.is_writer && processes.count_writable_descriptors(id, inode_id) == 0)
      inspection.departed_writers.insert(id);
  }
  std::erase_if(inspection.departed_writers, [&](ProcessId id) { return inspection.mapping_processes.contains(id); });
  return inspection;
}

bool has_living_writer(const Participants& participants, const WriterInspection& inspection) {
  return std::ranges::any_of(participants, [&](const WriterTable::Participant& participant) {
    return participant.is_writer &&
           !(participant.has_closed && inspection.departed_writers.contains(participant.process.id));
  });
}

}  // namespace sparsefs::vfs
