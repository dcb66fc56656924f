// Finds the differences between the configuration files of the hosts.
#pragma once

#include "admin/client/diagnosis.hpp"

namespace interlock::admin {

// Adds one finding for each setting on which the nodes that answered, and this host, disagree.
void compare_settings(const Survey& survey, Diagnosis& diagnosis);

}  // namespace interlock::admin
