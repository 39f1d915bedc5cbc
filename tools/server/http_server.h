#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <list>
#include <memory>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "base/file_descriptor.h"

namespace slotkv::tools {

struct HttpReply {
  int status = 200;
  std::string text;
};

// Answers GET and HEAD requests on threads of its own, one request per connection. One thread does
// all I/O, so that no client can block a handler. The number of connections, the size of a request
// and the duration of a connection are all bounded.
class HttpServer {
 public:
  using Handler = std::function<HttpReply(const std::string& path)>;  // Called concurrently.

  // Throws if it cannot listen on `address`.
  HttpServer(const std::string& address, Handler handler);
  // Waits for the handlers that are running.
  ~HttpServer();

 private:
  class Protocol;
  struct Connection;

  void PollConnections(const std::stop_token& stop_token);
  // Returns false if the listener should not be polled next.
  bool AcceptConnection();
  void AdvanceConnection(Connection& connection);
  void HandleRequests(const std::stop_token& stop_token);

  FileDescriptor listener_;
  FileDescriptor wake_event_;
  std::unique_ptr<Protocol> protocol_;
  std::list<Connection> connections_;  // Oldest first. Threads: the polling one.
  std::mutex mutex_;
  std::condition_variable_any request_condition_;
  std::deque<Connection*> requests_;  // Guarded by `mutex_`.
  std::vector<std::jthread> threads_;
};

}  // namespace slotkv::tools
