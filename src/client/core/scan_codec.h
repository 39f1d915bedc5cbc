// Converts between a ScanItem and its form in the batch protocol.
#pragma once

#include <string_view>

#include "slotkv/scan.h"

namespace slotkv::client {

// Resets the result of `item`, and returns whether the request is within the limits.
bool ValidateScanItem(const ScanOptions& options, ScanItem& item);

size_t GetEncodedScanSize(const ScanOptions& options);
// Returns the address that follows the encoded request.
char* StoreScanItem(char* destination, const ScanOptions& options, const ScanItem& item);

// Makes `payload` the result of `item`. Returns kProtocolError, with no result, if it is malformed.
Status DecodeScanPage(std::string_view payload, ScanItem& item);

}  // namespace slotkv::client
