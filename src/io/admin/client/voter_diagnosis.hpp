// Explains the voters' part of a survey.
#pragma once

#include "admin/client/diagnosis.hpp"

namespace interlock::admin {

// One of voting, stalled, catching_up, empty and unreachable.
const char* get_voter_state_name(const voter::SurveyedVoter& voter);

// Adds nothing for a cluster without voters.
void diagnose_voters(const Survey& survey, Diagnosis& diagnosis);

}  // namespace interlock::admin
