// Explains the voters' part of a survey.
#pragma once

#include "admin/client/diagnosis.hpp"

namespace interlock::admin {

// One of voting, stalled, catching_up, empty and unreachable.
const char* get_voter_state_name(const voter::SurveyedVoter& voter);

// Adds nothing for a cluster without voters.
void diagnose_voters(const Survey& survey, Diagnosis& diagnosis);

// Returns the members that get no replies from that voter.
NodeMask find_disconnected_members(const Survey& survey, std::size_t voter_id);

}  // namespace interlock::admin
