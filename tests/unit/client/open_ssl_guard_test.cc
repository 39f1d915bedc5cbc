#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <fstream>
#include <thread>

#include "slotkv/client.h"
#include "tests/unit/tls/test_certificates.h"

namespace slotkv::client {
namespace {

TEST(OpenSslGuardTest, ForkWaitsForAThreadThatIsInOpenSsl) {
  const tls::TestCertificates certificates;
  ClientOptions options{.seeds = {"127.0.0.1:1"}};
  options.tls = TlsOptions{.ca_file = certificates.GetPath("pipe")};
  ASSERT_EQ(mkfifo(options.tls->ca_file.c_str(), S_IRUSR | S_IWUSR), 0);
  const std::jthread client_thread([&] { EXPECT_THROW(Client{options}, ClientError); });
  // It opens once OpenSSL has opened the other end, which then waits for the end of the file.
  std::ofstream pipe(options.tls->ca_file);
  std::atomic<bool> is_closing = false;
  const std::jthread closing_thread([&] {
    std::this_thread::sleep_for(std::chrono::milliseconds(200));
    is_closing = true;
    pipe.close();
  });
  const pid_t child = fork();
  if (child == 0) _exit(is_closing ? 0 : 1);
  int status = -1;
  ASSERT_EQ(waitpid(child, &status, 0), child);
  EXPECT_EQ(status, 0);
}

}  // namespace
}  // namespace slotkv::client
