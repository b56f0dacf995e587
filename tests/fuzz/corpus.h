#pragma once

#include <map>
#include <string>

#include "base/node_id.h"

namespace talvik::fuzz {

/// Valid inputs, by the name of their target.
using Corpus = std::multimap<std::string, Bytes>;

/// Returns the inputs of all targets. Most are the messages and files of a simulated run.
Corpus create_corpus();
/// Returns the inputs of the targets etcd_files and supervisor.
Corpus create_etcd_corpus();
/// Returns the inputs of the target transferred_files.
Corpus create_transfer_corpus();

struct NodeFile {
  NodeId node;
  std::string path;  ///< Relative to the node's directory.
  Bytes contents;
};

/// Returns the files of the simulated run. An input of the dataset target is the index of one, as a
/// byte, and then its contents.
std::vector<NodeFile> create_node_files();

}  // namespace talvik::fuzz
