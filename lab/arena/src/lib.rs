//! A small deterministic platform brawler and its bots, for testing and demonstrating framelog.
//!
//! All arithmetic is on integers. The first byte of an input holds the buttons, and every byte affects the state hash.

mod bot;
mod fighter;
mod game;
mod state;

pub use bot::{Bot, choose_buttons};
pub use fighter::{
    ATTACK_REACH, BUTTON_ATTACK, BUTTON_DOWN, BUTTON_JUMP, BUTTON_LEFT, BUTTON_RIGHT, FIGHTER_HALF_WIDTH,
    FIGHTER_HEIGHT, Fighter, PLATFORMS, Platform, WORLD_BOTTOM, WORLD_HALF_WIDTH, WORLD_TOP,
};
pub use game::ArenaGame;
pub use state::Arena;
