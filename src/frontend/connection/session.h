#pragma once

#include <string_view>

#include "frontend/execution/operation.h"

namespace slotkv::frontend {

// The protocol of one connection. It decodes requests and encodes replies; the connection decides
// when it may. Threads: the connection's core.
class Session {
 public:
  enum class Refusal : uint8_t {
    kUnauthenticated,
    kOverloaded,
    kTooManyConnections,
    kTlsRequired,
    kTlsDisabled
  };

  virtual ~Session() = default;

  // Starts the requests in `input` until one is incomplete, or the connection stalls or closes.
  // Returns how many bytes are consumed.
  virtual size_t ProcessInput(std::string_view input) = 0;

  // Returns false while a request is being discarded or is partly executed.
  virtual bool IsBetweenRequests() const = 0;
  // Returns an upper bound on the size of the incomplete request.
  virtual size_t GetRequestSizeBound() const = 0;
  // Returns a lower bound on it.
  virtual size_t GetMinRequestSize() const { return GetRequestSizeBound(); }
  // Answers the incomplete request with an error. ProcessInput() then discards it.
  virtual void RefuseRequest(Refusal refusal) = 0;

  // The session passes `operation` to Connection::ReleaseOperation(), now or later.
  virtual void OnOperationDone(Operation& operation) = 0;
  // Answers `parts` of an operation whose other parts are delayed.
  virtual void OnWritePartsDone(PendingWrite& /*write*/, WritePartSet /*parts*/) {}
  // Returns the origin of the first RESP write whose reply has not been written, or null.
  virtual const protocol::WriteOrigin* FindUnansweredWrite() const { return nullptr; }
  // If the next reply is for the RESP write `sequence`, sends the byte with which it begins if the
  // write succeeds. Should the reply turn out to begin with another, the connection closes.
  // Unless `may_close`, it sends nothing if a competing write could cause that.
  virtual void SendReplyType(uint64_t /*sequence*/, bool /*has_previous_value*/,
                             bool /*may_close*/) {}
  // Returns whether more of a reply follows, although no operation may be in flight.
  virtual bool HasPartialReply() const { return false; }
  // Writes the results that were waiting to share a frame.
  virtual void FlushResults() {}
  // The connection has stalled, and reads no request until it resumes.
  virtual void OnInputPaused() {}
  // The kernel has taken all output.
  virtual void OnRepliesSent() {}
  // Releases the operations that are done, without replies. No other call follows.
  virtual void DiscardResults() = 0;
};

}  // namespace slotkv::frontend
