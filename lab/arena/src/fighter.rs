//! One fighter's movement, attacks and reaction to hits. The x axis points right and the y axis up.

pub const BUTTON_LEFT: u8 = 1;
pub const BUTTON_RIGHT: u8 = 2;
pub const BUTTON_JUMP: u8 = 4;
pub const BUTTON_ATTACK: u8 = 8;
/// Drops through the raised platforms.
pub const BUTTON_DOWN: u8 = 16;

/// A fighter beyond these bounds is knocked out.
pub const WORLD_HALF_WIDTH: i16 = 8000;
pub const WORLD_TOP: i16 = 7000;
pub const WORLD_BOTTOM: i16 = -2500;

pub const FIGHTER_HALF_WIDTH: i16 = 220;
pub const FIGHTER_HEIGHT: i16 = 700;
/// How far in front of its centre an attack hits another fighter's centre.
pub const ATTACK_REACH: i16 = 1000;

/// A horizontal surface that fighters pass from below and land on from above.
#[derive(Clone, Copy, Debug)]
pub struct Platform {
    pub left: i16,
    pub right: i16,
    pub y: i16,
}

/// The floor, then the raised platforms.
pub const PLATFORMS: [Platform; 4] = [
    Platform { left: -4800, right: 4800, y: 0 },
    Platform { left: -3600, right: -1500, y: 1500 },
    Platform { left: 1500, right: 3600, y: 1500 },
    Platform { left: -1000, right: 1000, y: 2900 },
];

const RUN_SPEED: i16 = 80;
const RUN_ACCELERATION: i16 = 10;
const JUMP_SPEED: i16 = 165;
const JUMP_COUNT: u8 = 2;
const GRAVITY: i16 = 8;
const MAX_FALL_SPEED: i16 = 170;
const ATTACK_FRAMES: u8 = 20;
/// The value of `attack_frames` at which an attack hits.
const STRIKE_FRAME: u8 = 16;
const DAMAGE_PER_HIT: u16 = 12;
const MAX_DAMAGE: u16 = 300;
const SPAWN_HEIGHT: i16 = 4200;
const SPAWN_PROTECTION_FRAMES: u8 = 90;

/// One seat's character. Its position is the centre of its feet.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Fighter {
    pub x: i16,
    pub y: i16,
    pub velocity_x: i16,
    pub velocity_y: i16,
    /// Knockback grows with damage.
    pub damage: u16,
    /// How many other fighters this one knocked out.
    pub knockout_count: u16,
    /// How often this fighter was knocked out.
    pub fall_count: u16,
    /// The buttons held in the previous frame.
    pub buttons: u8,
    pub remaining_jumps: u8,
    /// The remaining frames of the current attack.
    pub attack_frames: u8,
    /// The remaining frames without control after a hit.
    pub stun_frames: u8,
    /// The remaining frames of invulnerability after a spawn.
    pub protection_frames: u8,
    pub last_attacker: Option<u8>,
    pub is_facing_left: bool,
    /// The player has left, and the fighter takes no part.
    pub has_left: bool,
}

impl Fighter {
    /// Puts the fighter above its seat's part of the floor, keeping its score.
    pub(crate) fn spawn(&mut self, seat: usize, seat_count: usize) {
        let x = (8000 * (2 * seat + 1) / (2 * seat_count)) as i16 - 4000;
        *self = Self {
            x,
            y: SPAWN_HEIGHT,
            knockout_count: self.knockout_count,
            fall_count: self.fall_count,
            protection_frames: SPAWN_PROTECTION_FRAMES,
            is_facing_left: x > 0,
            ..Self::default()
        };
    }

    #[inline]
    pub(crate) fn advance(&mut self, buttons: u8) {
        let pressed_buttons = buttons & !self.buttons;
        self.buttons = buttons;
        self.attack_frames = self.attack_frames.saturating_sub(1);
        self.protection_frames = self.protection_frames.saturating_sub(1);
        if self.stun_frames > 0 {
            self.stun_frames -= 1;
            self.velocity_x -= self.velocity_x.signum();
        } else {
            self.apply_buttons(pressed_buttons);
        }

        self.velocity_y = (self.velocity_y - GRAVITY).max(-MAX_FALL_SPEED);
        let previous_y = self.y;
        self.x += self.velocity_x;
        self.y += self.velocity_y;
        let solid_platforms = if buttons & BUTTON_DOWN != 0 { &PLATFORMS[..1] } else { &PLATFORMS[..] };
        for platform in solid_platforms {
            if previous_y >= platform.y && self.y < platform.y && (platform.left..=platform.right).contains(&self.x) {
                self.y = platform.y;
                self.velocity_y = 0;
                self.remaining_jumps = JUMP_COUNT;
            }
        }
    }

    #[inline]
    fn apply_buttons(&mut self, pressed_buttons: u8) {
        let direction = i16::from(self.buttons & BUTTON_RIGHT != 0) - i16::from(self.buttons & BUTTON_LEFT != 0);
        self.velocity_x += (direction * RUN_SPEED - self.velocity_x).clamp(-RUN_ACCELERATION, RUN_ACCELERATION);
        if direction != 0 && self.attack_frames == 0 {
            self.is_facing_left = direction < 0;
        }
        if pressed_buttons & BUTTON_JUMP != 0 && self.remaining_jumps > 0 {
            self.remaining_jumps -= 1;
            self.velocity_y = JUMP_SPEED;
        }
        if pressed_buttons & BUTTON_ATTACK != 0 && self.attack_frames == 0 {
            self.attack_frames = ATTACK_FRAMES;
        }
    }

    pub(crate) fn is_striking(&self) -> bool {
        self.attack_frames == STRIKE_FRAME && !self.has_left
    }

    /// Returns true if an attack from the current position would hit `target`.
    pub(crate) fn can_hit(&self, target: &Self) -> bool {
        let distance_ahead = if self.is_facing_left { self.x - target.x } else { target.x - self.x };
        (-FIGHTER_HALF_WIDTH..=ATTACK_REACH).contains(&distance_ahead)
            && (target.y - self.y).abs() <= FIGHTER_HEIGHT
            && target.protection_frames == 0
            && !target.has_left
    }

    pub(crate) fn take_hit(&mut self, attacker_seat: usize, is_pushed_left: bool) {
        self.damage = (self.damage + DAMAGE_PER_HIT).min(MAX_DAMAGE);
        let knockback = 50 + self.damage as i16 * 3 / 2;
        self.velocity_x = if is_pushed_left { -knockback } else { knockback };
        self.velocity_y = 40 + knockback / 2;
        self.stun_frames = 10 + (self.damage / 5) as u8;
        self.attack_frames = 0;
        self.last_attacker = Some(attacker_seat as u8);
    }

    pub(crate) fn is_out_of_bounds(&self) -> bool {
        self.x.abs() > WORLD_HALF_WIDTH || !(WORLD_BOTTOM..=WORLD_TOP).contains(&self.y)
    }

    /// Returns every field in a byte order that is the same on all platforms.
    #[inline]
    pub(crate) fn to_bytes(self) -> [u8; 22] {
        let words = [
            self.x as u16,
            self.y as u16,
            self.velocity_x as u16,
            self.velocity_y as u16,
            self.damage,
            self.knockout_count,
            self.fall_count,
        ];
        let mut bytes = [0; 22];
        for (chunk, word) in bytes.as_chunks_mut().0.iter_mut().zip(words) {
            *chunk = word.to_le_bytes();
        }
        bytes[14..].copy_from_slice(&[
            self.buttons,
            self.remaining_jumps,
            self.attack_frames,
            self.stun_frames,
            self.protection_frames,
            self.last_attacker.unwrap_or(u8::MAX),
            self.is_facing_left.into(),
            self.has_left.into(),
        ]);
        bytes
    }
}

impl Fighter {
    pub(crate) fn from_bytes(bytes: &[u8; 22]) -> Self {
        let read_word = |index: usize| u16::from_le_bytes(bytes.as_chunks().0[index]);
        Self {
            x: read_word(0) as i16,
            y: read_word(1) as i16,
            velocity_x: read_word(2) as i16,
            velocity_y: read_word(3) as i16,
            damage: read_word(4),
            knockout_count: read_word(5),
            fall_count: read_word(6),
            buttons: bytes[14],
            remaining_jumps: bytes[15],
            attack_frames: bytes[16],
            stun_frames: bytes[17],
            protection_frames: bytes[18],
            last_attacker: Some(bytes[19]).filter(|seat| *seat != u8::MAX),
            is_facing_left: bytes[20] != 0,
            has_left: bytes[21] != 0,
        }
    }
}
