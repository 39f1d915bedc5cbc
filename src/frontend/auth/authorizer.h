// Every decision on what a connection with a named credential may do. The node that has the
// connection decides before it starts or forwards a request. A request without a rule is denied.
#pragma once

#include "frontend/auth/named_credential.h"
#include "frontend/resp/command_table.h"
#include "protocol/catalog/catalog_request.h"
#include "protocol/catalog/name_index.h"
#include "protocol/stream_format.h"

namespace slotkv::frontend {

// The decision on a request is the highest of those on its parts.
enum class Decision : uint8_t {
  kAllow,
  // A pattern permits a key that a later catalog may make a row. The replica that executes the
  // request must refuse it then. See RequestContext::RequiresOrdinaryKey().
  kAllowUnlessRow,
  kRetry,  // Only a later catalog than the node's can have the table or the job.
  kDeny,
};

// Refers to its two arguments, so it lives for one task.
class Authorizer {
 public:
  Authorizer(const NamedCredential& credential, const protocol::NameIndex& names)
      : credential_(credential), names_(names) {}

  // Requires: CheckRequestBody() has accepted `body`.
  Decision AuthorizeFrame(const protocol::FrameHeader& header, std::string_view body) const;
  // Requires: `spec` is from ResolveCommand(`arguments`).
  Decision AuthorizeCommand(const CommandSpec& spec, Arguments arguments) const;
  // With `has_table_check`, the request fails anyway if the table of `key` was dropped.
  Decision AuthorizeKey(std::string_view key, Permission permission,
                        bool has_table_check = false) const;
  // Removes the tables and jobs that the credential may not see from the `reply` to `request`.
  // Unless the result is kAllow, the client must not get the reply.
  Decision FilterCatalogReply(const protocol::CatalogRequest& request,
                              protocol::CatalogReply& reply) const;

  // Requires: `decision` is kRetry or kDeny.
  std::string DescribeRefusal(Decision decision) const;

 private:
  Decision AuthorizeItem(const protocol::FrameHeader& header, ByteReader& reader) const;
  Decision AuthorizeStreamItem(const protocol::StreamItem& item) const;
  // Decides on reading every key that starts with `prefix`.
  Decision AuthorizePrefix(std::string_view prefix, bool has_table_check = false) const;
  Decision AuthorizeCheckpoint(std::string_view key, Permission permission) const;
  Decision AuthorizeCatalogCommand(const protocol::ClientCommand& command) const;
  Decision AuthorizeName(std::string_view table_name, Permission permission) const;
  // `if_forgotten` is the result for a table that was dropped and has no record.
  Decision AuthorizeTable(protocol::TableId table_id, Permission permission,
                          Decision if_forgotten) const;
  Decision AuthorizeJob(protocol::WriterToken token) const;
  // An empty `table_names` stands for all tables.
  Decision AuthorizeJobTables(std::span<const std::string> table_names) const;
  bool MayReadEverything() const;

  const NamedCredential& credential_;
  const protocol::NameIndex& names_;
};

}  // namespace slotkv::frontend
