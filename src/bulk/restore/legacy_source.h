// Reads the dumps of releases 0.2.0 and 0.3.0. See docs/formats/dump.md.
#pragma once

#include "bulk/restore/record_source.h"

namespace slotkv::bulk {

std::unique_ptr<RecordSource> OpenLegacySource(const std::filesystem::path& path, const Part& part,
                                               const Reporter& reporter);

// Returns the tables of one of the catalog's records. Throws if it is malformed.
std::vector<protocol::TableRecord> DecodeCatalogRecord(std::string_view value);

}  // namespace slotkv::bulk
