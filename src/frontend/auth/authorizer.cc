#include "frontend/auth/authorizer.h"

#include <absl/container/flat_hash_set.h>
#include <fmt/core.h>

#include <algorithm>

#include "base/checksum.h"
#include "frontend/resp/commands.h"
#include "frontend/resp/scan_command.h"
#include "protocol/batch_request.h"
#include "protocol/catalog/job_names.h"
#include "protocol/catalog/table_definition.h"
#include "protocol/scan_format.h"

namespace slotkv::frontend {
namespace {

using enum Decision;
using enum Permission;
using protocol::FrameType;
using protocol::kCheckpointKeyPrefix;
using protocol::TableId;

template <typename... Functions>
struct Overloaded : Functions... {
  using Functions::operator()...;
};
template <typename... Functions>
Overloaded(Functions...) -> Overloaded<Functions...>;

Decision AllowIf(bool is_permitted) { return is_permitted ? kAllow : kDeny; }

// Returns whether a row key or a checkpoint key can start with `prefix`.
bool CanSelectTableKeys(std::string_view prefix) {
  constexpr uint8_t kMaxFirstByte =
      0x80 | protocol::kMaxTableId >> 7 * (protocol::kRowKeyPrefixBytes - 1);
  if (kCheckpointKeyPrefix.starts_with(prefix.substr(0, kCheckpointKeyPrefix.size()))) return true;
  const auto first_byte = static_cast<uint8_t>(prefix.front());
  return first_byte >= 0x80 && first_byte <= kMaxFirstByte;
}

}  // namespace

Decision Authorizer::AuthorizeFrame(const protocol::FrameHeader& header,
                                    std::string_view body) const {
  if (header.type == FrameType::kHello || header.type == FrameType::kGetRoutes) return kAllow;
  if (protocol::IsCatalogRequest(header.type)) {
    const protocol::CatalogRequest request = DecodeCatalogRequest(header.type, body).value();
    if (const auto* const query = std::get_if<protocol::CatalogQuery>(&request)) {
      return query->name.empty() ? kAllow : AuthorizeName(query->name, kRead);
    }
    return AuthorizeCatalogCommand(std::get<protocol::ChangeRequest>(request).command);
  }
  // A get without items is a probe of the node's clock.
  if (header.item_count == 0) {
    return AllowIf(header.type == FrameType::kGet || header.type == FrameType::kGetWithExpiry);
  }
  ByteReader reader(body);
  protocol::ReadRequestTiming(header, reader);
  protocol::ReadClockClaim(header, reader);
  protocol::ReadTableChecks(header, reader);
  Decision decision = kAllow;
  for (size_t index = 0; index < header.item_count && decision != kDeny; ++index) {
    decision = std::max(decision, AuthorizeItem(header, reader));
  }
  return decision;
}

Decision Authorizer::AuthorizeCommand(const CommandSpec& spec, Arguments arguments) const {
  using Access = CommandSpec::Access;
  if (spec.access == Access::kBeforeAuthentication || spec.access == Access::kAnyRole)
    return kAllow;
  if (spec.handler == ExecuteGetRows) {
    return AuthorizeName(protocol::ParseTableReference(arguments[2]).name, kRead);
  }
  if (spec.handler == ExecuteScan) return AuthorizePrefix(GetScannedKeyPrefix(arguments));
  if (spec.handler == ExecuteDatabaseSize) return kAllow;  // INFO has this count too.
  if (spec.keys.first == 0) return AllowIf(spec.access == Access::kRead && MayReadEverything());
  const Permission permission = spec.access == Access::kRead ? kRead : kWrite;
  Decision decision = kAllow;
  for (size_t index = 0; index < arguments.size(); ++index) {
    if (!spec.keys.IsKey(index)) continue;
    decision = std::max(decision, AuthorizeKey(arguments[index], permission));
  }
  return decision;
}

Decision Authorizer::AuthorizeKey(std::string_view key, Permission permission,
                                  bool has_table_check) const {
  const TableId table_id = protocol::DecodeRowKeyPrefix(key);
  if (table_id != 0 && table_id <= protocol::kMaxTableId) {
    if (const std::string* const name = names_.FindTableName(table_id)) {
      return AuthorizeName(*name, permission);
    }
    // A key pattern must not reach the rows of a table that this node does not know.
    if (protocol::DecodeRowId(key)) {
      if (has_table_check || names_.IsRecentlyForgotten(table_id) ||
          names_.MayBeAssignedSoon(table_id)) {
        return AuthorizeTable(table_id, permission, AllowIf(has_table_check));
      }
      if (names_.IsLaterTable(table_id) && !credential_.PermitsAllTables(permission)) {
        return credential_.PermitsKey(key, permission) ? kAllowUnlessRow : kDeny;
      }
    }
  }
  if (key.starts_with(kCheckpointKeyPrefix)) return AuthorizeCheckpoint(key, permission);
  return AllowIf(credential_.PermitsKey(key, permission));
}

Decision Authorizer::FilterCatalogReply(const protocol::CatalogRequest& request,
                                        protocol::CatalogReply& reply) const {
  // A query by hashes gets the same reply whether a hidden table exists or not.
  std::erase_if(reply.tables, [this](const auto& table) {
    return AuthorizeName(table.definition.name, kRead) != kAllow;
  });
  const auto* const query = std::get_if<protocol::CatalogQuery>(&request);
  for (protocol::TableRecord& table : reply.tables) {
    if (AuthorizeName(table.definition.name, kAdminister) == kAllow) continue;
    // A job with the same input ID would interfere with the table's restore.
    table.restore_id = table.creation_id = 0;
  }

  Decision result = kAllow;
  const auto is_hidden = [&](TableId table_id, std::string_view job_name) {
    const Decision decision = table_id == 0
                                  ? AuthorizeJobTables(protocol::ParseRestoreName(job_name))
                                  : AuthorizeTable(table_id, kAdminister, kDeny);
    if (decision == kRetry) result = kRetry;
    return decision != kAllow;
  };
  // A dump needs to know which of its tables have imports.
  const auto get_readable_id = [&](TableId table_id) {
    return table_id != 0 && AuthorizeTable(table_id, kRead, kDeny) == kAllow ? table_id : 0;
  };
  for (protocol::JobRecord& job : reply.jobs) {
    if (is_hidden(job.table_id, job.name)) job = {.table_id = get_readable_id(job.table_id)};
  }
  std::erase(reply.jobs, protocol::JobRecord{});
  // The name also covers the imports of its versions that the catalog has forgotten.
  const bool administers_name =
      query != nullptr && !query->name.empty() && AuthorizeName(query->name, kAdminister) == kAllow;
  const uint64_t name_hash = administers_name ? ComputeChecksum(query->name) : 0;
  absl::flat_hash_set<protocol::WriterToken> hidden_tokens;
  // A job needs the count and the versions of these, and the outcome of its own token.
  for (protocol::EndedJob& job : reply.ended_jobs) {
    if (administers_name && job.table_name_hash == name_hash) continue;
    if (!is_hidden(job.table_id, "")) continue;
    hidden_tokens.insert(job.token);
    job = {.token = job.token,
           .table_id = get_readable_id(job.table_id),
           .end_version = job.end_version,
           .is_finished = job.is_finished};
  }
  if (auto& receipts = reply.receipts.trailer) {
    std::erase_if(*receipts,
                  [&](const auto& entry) { return hidden_tokens.contains(entry.token); });
  }
  // Without a name, the records are those of restores, which reveal no input ID and no table.
  if (reply.inputs.trailer && query != nullptr && !query->name.empty() && !administers_name) {
    reply.inputs.trailer->clear();
    reply.has_forgotten_input = {};
  }
  return result;
}

std::string Authorizer::DescribeRefusal(Decision decision) const {
  if (decision == kRetry) return "the node does not know a table or a job of the request yet";
  return fmt::format("the credential {} does not permit this request", credential_.GetName());
}

Decision Authorizer::AuthorizeItem(const protocol::FrameHeader& header, ByteReader& reader) const {
  switch (header.type) {
    case FrameType::kGet:
    case FrameType::kGetWithExpiry:
      return AuthorizeKey(protocol::ReadGetItem(reader), kRead,
                          (header.flags & protocol::kRowKeysFlag) != 0);
    case FrameType::kWrite: {
      const protocol::WriteItem item = protocol::ReadWriteItem(reader);
      return AuthorizeKey(item.mutation.key, kWrite, (item.header.flags & protocol::kRowFlag) != 0);
    }
    case FrameType::kScan: {
      const protocol::ScanItem item = protocol::ReadScanItem(reader);
      return AuthorizePrefix(item.key_prefix,
                             (item.header.flags & protocol::ScanItemHeader::kTableFlag) != 0);
    }
    case FrameType::kStream:
      return AuthorizeStreamItem(protocol::ReadStreamItem(reader));
    default:
      return kDeny;
  }
}

Decision Authorizer::AuthorizeStreamItem(const protocol::StreamItem& item) const {
  if (item.ControlsCut()) return AllowIf(credential_.MayTakeCuts());
  // Positions contain no key. With a prefix they precede a read, which fails early.
  if (item.ReadsPositions() && item.key_prefix.empty()) return kAllow;
  const bool has_table_check = (item.header.flags & protocol::StreamItemHeader::kTableFlag) != 0;
  Decision decision = kAllow;
  for (size_t index = 0; index < item.GetPrefixCount(); ++index) {
    decision = std::max(decision, AuthorizePrefix(item.GetPrefix(index), has_table_check));
  }
  return decision;
}

Decision Authorizer::AuthorizePrefix(std::string_view prefix, bool has_table_check) const {
  if (MayReadEverything()) return kAllow;
  if (!CanSelectTableKeys(prefix)) return AllowIf(credential_.PermitsKeyPrefix(prefix, kRead));
  const TableId table_id = protocol::DecodeRowKeyPrefix(prefix);
  if (table_id == 0) return kDeny;
  if (const std::string* const name = names_.FindTableName(table_id)) {
    return AuthorizeName(*name, kRead);
  }
  // The pattern `*` does not suffice, since keys that belong to no table can have this prefix.
  if (!has_table_check) return names_.MayBeAssignedSoon(table_id) ? kRetry : kDeny;
  return names_.IsLaterTable(table_id) ? kRetry : kAllow;
}

Decision Authorizer::AuthorizeCheckpoint(std::string_view key, Permission permission) const {
  if (permission == kRead && MayReadEverything()) return kAllow;
  const protocol::CheckpointOwner owner = protocol::ParseCheckpointKey(key);
  return owner.table_id == 0 ? AuthorizeJobTables(protocol::ParseRestoreName(owner.restore_name))
                             : AuthorizeTable(owner.table_id, kAdminister, kDeny);
}

// A command on a forgotten table or an ended job has no effect, and the client needs its result.
Decision Authorizer::AuthorizeCatalogCommand(const protocol::ClientCommand& command) const {
  if (credential_.PermitsAllTables(kAdminister)) return kAllow;
  Decision result = kAllow;
  const auto add_decision = [&](Decision decision) { result = std::max(result, decision); };
  const auto add_definition = [&](const protocol::TableDefinition& definition) {
    add_decision(AuthorizeName(definition.name, kAdminister));
  };
  const auto add_table = [&](TableId id) { add_decision(AuthorizeTable(id, kAdminister, kAllow)); };
  const Overloaded add_command{
      [&](const protocol::CreateTable& body) { add_definition(body.definition); },
      [&](const protocol::CreateVersion& body) { add_definition(body.definition); },
      [&](const protocol::DropTable& body) { add_table(body.table_id); },
      [&](const protocol::DropVersion& body) { add_table(body.drop.table_id); },
      [&](const protocol::ForgetTable& body) { add_table(body.table_id); },
      [&](const protocol::Publish& body) {
        for (const protocol::VersionChange& change : body.changes) add_table(change.table_id);
      },
      [&](const protocol::BeginJob& body) {
        if (body.definition) return add_definition(*body.definition);
        add_decision(AuthorizeJobTables(protocol::ParseRestoreName(body.name)));
      },
      [&](const protocol::AddTables& body) {
        // Only a restore of the cluster chooses table IDs.
        add_decision(body.min_last_table_id == 0 ? AuthorizeJob(body.token) : kDeny);
        for (const protocol::AddTables::Table& table : body.tables) {
          add_decision(AllowIf(table.preferred_id == 0));
          add_definition(table.definition);
        }
      },
      [&](const protocol::FinishJob& body) { add_decision(AuthorizeJob(body.token)); },
      [&](const protocol::FinishImport& body) { add_decision(AuthorizeJob(body.receipt.token)); },
      [&](const protocol::RecordInput& body) { add_decision(AuthorizeJob(body.token)); },
      // This includes SetTableLimit: a team must not raise its own limits.
      [&](const auto&) { add_decision(kDeny); }};
  std::visit(add_command, command);
  return result;
}

Decision Authorizer::AuthorizeName(std::string_view table_name, Permission permission) const {
  return AllowIf(credential_.PermitsTable(table_name, permission));
}

Decision Authorizer::AuthorizeTable(TableId table_id, Permission permission,
                                    Decision if_forgotten) const {
  if (credential_.PermitsAllTables(permission)) return kAllow;
  if (const std::string* const name = names_.FindTableName(table_id)) {
    return AuthorizeName(*name, permission);
  }
  return names_.IsLaterTable(table_id) ? kRetry : if_forgotten;
}

Decision Authorizer::AuthorizeJob(protocol::WriterToken token) const {
  if (const std::vector<std::string>* const table_names = names_.FindJobTableNames(token)) {
    return AuthorizeJobTables(*table_names);
  }
  return names_.IsLaterToken(token) ? kRetry : kAllow;
}

Decision Authorizer::AuthorizeJobTables(std::span<const std::string> table_names) const {
  if (table_names.empty()) return AllowIf(credential_.PermitsAllTables(kAdminister));
  return AllowIf(std::ranges::all_of(table_names, [this](const std::string& name) {
    return credential_.PermitsTable(name, kAdminister);
  }));
}

bool Authorizer::MayReadEverything() const {
  return credential_.PermitsAllTables(kRead) && credential_.PermitsKeyPrefix("", kRead);
}

}  // namespace slotkv::frontend
